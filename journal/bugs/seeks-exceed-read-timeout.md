# Small files far apart on a large imported volume were read several times

**Found by** a model's independent test.

**Symptom.** A retirement with 12 s of seeks took over 35 s. Restores and drains use the same reader.

**Cause.** The timeout of a read allowed for one full seek. That bounds a pass over one of Firn's own volumes, but an imported one can be
many times `archive_volume_size`. Each repeat of the request repeated all its seeks.

**Fix.** The timeout allows for the sum of the seeks in flight, if that is more. The test's case takes 15 s.

**Cost.** A lost response to such a request is repeated that much later. A dead node is still noticed by the lease's renewals.

**Test.** `test_large_imported_volumes.py::test_volume_with_spread_copies_is_retired`
