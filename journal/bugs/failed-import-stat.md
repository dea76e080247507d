# One failed `import-stat` ended an import

- **Found by:** an independent model-written test of the assumptions about real sites.
- **Shown by:** With one transient error in 200 calls, each import of 1,000 objects failed and imported nothing.
- **Cause:** The node returned the first error of a batch.
- **Fix:** It tries each call 5 times. Once one has failed for good, the others of the batch are not repeated.
- **Cost:** During an outage, the error comes at least 1 s later.
- **Test:** `test_import_repeats_a_failed_stat`.
