# A drain handed files back to removed site objects

- **Found by:** an independent model-written test of suspected losses.
- **Shown by:** The importing node was drained, the site removed its objects, and the node was undrained. The drain of
  another node then copied nothing and lost files, or never ended.
- **Cause:** The catalog kept the imported copies that no file named, and answered for them without asking the store.
- **Fix:** A node forgets an imported copy once the object's locations omit it. That destroys nothing, because the copy
  is adopted again whenever an object names it. A former copy in an own volume replaces a location only after the back
  end has confirmed it.
- **Cost:** Such an imported copy is no longer a last source for a rebuild.
- **Test:** `ImportedCopyCountsOnlyWhileTheObjectNamesIt` and
  `test_undrained_node_does_not_offer_its_former_site_objects`.
