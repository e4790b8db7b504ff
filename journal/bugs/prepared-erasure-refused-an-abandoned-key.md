# `erase --prepare` refused a key that only a lost node has

**Found by** an independent model-run test of [the fix for `erase`](erase-refused-an-abandoned-key.md).

**Symptom.** It exited with 3, "0 events matched".

**Cause.** A prepared plan covers every key anyway, so the planner skipped the check whose result the command needs.

**Fix.** It always runs that check.

**Test.** `TestEraseCoversAKeyThatOnlyAFormerReplicaHasAtTheFirstFeatureLevel`.

**Cost.** One search for epochs for a prepared erasure with an unmatched key.
