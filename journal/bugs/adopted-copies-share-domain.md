# A restore put both copies of an adopted file into one failure domain

**Found by** an independent model-written test of suspected losses.

**Symptom.** The only archive node of one rack had lost its disk with the metadata. All 6 adopted files got their second copy in the other rack, whose outage then blocked reads.

**Cause.** The restore named the first other node of the map for a missing copy, and the first two nodes if more had one.

**Fix.** Both choices prefer another domain.

**Cost.** None.

**Test.** `test_adopted_domains.py`.
