# A damaged header made a catalog rebuild erase the volume

**Found by:** a model's independent test of leads from reading the code.

**How it showed:** With one flipped bit in a volume's first header and `catalog/` removed, the volume was erased a second after
the start. With one archive node, all its files gave `EIO`.

**Cause:** The scan ended at the first damaged header, and what the catalog lacked counted as dead. With a rolled-back catalog, or
after a crash during the rebuild, the rest was even cut off. A copy with a damaged trailer was dropped too, and one read error
stopped the node's start.

**Fix:** `VolumeRecovery` searches for the next header, and records the bytes between as an unidentified range, which keeps
the volume. The shards know the offset, size and checksum of a copy in such a range, and its header's size follows from the
range's end. So it is catalogued as bad, and its content stays readable. A volume that cannot be read stays open until a scan succeeds.
The first version repeated that scan only at the next start, and simulator seed 1596 then never finished a repack.

**Rejected and left:** After a damaged header, the search also finds copies that are only the content of the damaged one, for
example an archived volume file. Their lengths are not trusted unless their trailer matches, and they yield to a later copy with
the same id. Otherwise they are quarantined like any unnamed copy, and a restore of the metadata within that time may adopt them.
A copy with a damaged header is
unreadable if the next one's magic or version is damaged too.

**Cost:** One more listing of all objects after a start that has found such a range. Not measured.

**Test:** `test_damaged_volumes.py`: the first three tests
