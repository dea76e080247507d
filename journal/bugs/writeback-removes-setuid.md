# A writeback removed the setuid bit of a later `chmod`

**Found by** a model's independent test of the mount, without any fault.

**Symptom.** A user stored into a mapping, set mode 06755 and closed the file. Its mode was 0755.

**Cause.** Each commit removes those bits, and the dirty page was committed after the `chmod`.

**Fix.** A `chmod` that sets either bit first has this mount's dirty pages written back, as a change of the mtime does. No other attempt was made.

**Cost.** Such a `chmod` drops the cached pages of a file that is open with `O_RDWR`, and gives `EAGAIN` if dirty ones cannot be written in time.

**Test.** `test_mode_survives_the_writeback_of_an_earlier_store`.
