# Both archive copies stay in one failure domain

**Found by** a model's independent test of the operator's tools.

**Symptom.** One of two failure domains is down for `replacement_delay`. Files are then archived and released with both copies in the
other domain, and earlier files are repaired into it. Nothing moves back after the outage, and fsck passes.

**Cause.** `ChooseNodes` counted the remaining nodes, not their domains, before it dropped a dead one.

**Fix.** A dead archive node stays in the placement if only one other domain would remain. Moving copies between active nodes
afterwards was not tried, so files that are already affected stay so until they are archived again.

**Cost.** During such an outage archives wait, and files have one reachable copy, until the domain returns or its nodes are drained or replaced.

**Test.** `test_copies_are_in_two_domains_after_an_outage`.
