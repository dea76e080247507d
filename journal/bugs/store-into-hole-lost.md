# Stores into a punched range were lost

**Found by** an independent model-written test of the mount, without any fault.

**Symptom.** A write-only descriptor locked a range, wrote, and punched a part of a page. A later mapping stored the former bytes again, and they stayed zero.

**Cause.** The lock started snapshots although no descriptor allowed a mapping. Holes and direct writes drop pages only of a file that may be mapped, so the snapshot kept the former bytes.

**Fix.** Only a file that may be mapped has snapshots, so the two conditions cannot differ. That also saves their memory.

**Test.** `test_store_refills_a_hole_from_before_the_mappable_open`.
