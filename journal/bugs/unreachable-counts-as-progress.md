# Writes waited 3 s for substitutes once two data nodes had been silent for 4 s

**Found by** a model's [independent check](../final-check.md) with two data nodes paused or cut off.

**Symptom.** From 4 s after the fault, many uploads took 3.0 s instead of some milliseconds.

**Cause.** The transport closes a connection after 4 s of silence. Each later request fails with `UNREACHABLE` when its own wait for a
connection ends. `ReplicaWriter` counted that as an answer, so the steady stream of failures kept postponing the substitutes of each
new chunk until its own request had failed. The simulated network fails such calls at once, so the unit tests could not show it.

**Fix.** A node whose latest request was `UNREACHABLE` counts as down, as one does after a timeout.

**Cost.** The first chunks after the return of both nodes may also go to substitutes.

**Test.** `SubstituteTest.FailedConnectionsDoNotPostponeTheSubstitutes`: the slowest write took 2.5 s of virtual time before.
