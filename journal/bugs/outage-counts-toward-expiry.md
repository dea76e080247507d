# The outage of a directory's shard counted toward expiry

**Found by** an independent model-written test of classes.

**Symptom.** The shard of a class's directory was down for 30 s. Its files, on another shard, were deleted after 2.6 s of reachability, of a period of 20 s.

**Cause.** Only the uptime of the file's own shard measured the period.

**Fix.** A shard's clock advances only while all other shards serve. See [the design](../expiry-evidence.md#outages).

**Cost.** While a class deletes, each shard probes each other at each tick. The outage of one shard delays expiry everywhere.

**Test.** `ExpiryProtectionTest.OutagesOfOtherShardsDoNotCount`.
