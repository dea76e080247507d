# A drain put both archive copies into one domain if the replacement started late

**Found by** a model's independent test of the operator's procedures.

**Symptom.** Add a node, drain the only node of its failure domain, and start the new one 6 s later: both copies stayed in the other domain.

**Cause.** The planner kept the last node of a second domain only through an outage, and ignored an added node that had not reported.

**Fix.** It also keeps a draining node while an active node of another domain is neither in use nor dead.

**Cost.** Such a drain waits, without a message, until that node starts, is drained too, or has been silent for `replacement_delay`.

**Test.** `test_unused_archive_nodes.py::test_replacement_of_an_archive_node_keeps_two_domains`
