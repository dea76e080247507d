# A write of untouched memory took a round trip for each page

**Symptom.** At a round trip of 300 ms, one `write` of 1 MiB to a shared file took over 30 s if its buffer was unaligned and had never been accessed.

**Cause.** The kernel copies with page faults disabled, and ends a request at each page of the buffer that is not mapped. A shared file commits each request.

**Fix.** After a short request of a call whose length is known, the mount reads the next MiB of the buffer in the background, which maps its pages. No answer depends on that read.
Buffering the parts until the last, as for an append, was rejected on paper: a failed commit would then lose bytes that earlier replies have counted.

**Cost.** One more copy of up to 1 MiB for each short request. An untraceable caller does not benefit.

**Test.** `test_shared_write_of_untouched_memory_ends_on_a_high_latency_link`.
