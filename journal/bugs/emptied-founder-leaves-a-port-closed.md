# A new port stays closed after its founder loses its disk

**Found by** an independent model-run test of ports, on real processes. 5366c9d2 has it too.

**Symptom.** The founder was emptied in the tens of milliseconds in which the other two nodes are learners. After its return all three reported `needs_recover`, and the port's writers got `not_ready`, although the country's shard had no split. A plain `recover PORT` resumed it.

**Cause.** `foundShard` refuses once a peer has a log, and a learner no longer has `isNew`. The only voter is gone, so nobody is elected.

**Open.** No fix was tried. A learner's log may lag its own promotion, so founding again needs a proof that nothing has committed, which changes the rules that protect receipts.

**Test.** `TestFoundingResumesAfterTheFounderLosesItsDisk` is the expected failure.
