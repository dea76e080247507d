# A retirement waited without an error for a node without space

- **Found by:** an independent model-written attempt to break the fixes of the archive, before their release.
- **Shown by:** `firn volume retire --wait` hung if the node that was chosen for the second copies had no space.
- **Cause:** The wait for those copies had no failure, and only a drain refreshed the set of full nodes.
- **Fix:** The nodes refresh that set for a retirement, so a full one is not chosen. If the chosen one still lacks the
  space, the retirement fails and names it.
- **Cost:** A status request to each node for each batch.
- **Test:** `RetirementFailsIfTheOtherNodeHasNoSpace`.
