# `recover` waited for a voter that could run no replica

**Found by** an independent model-run test of recoveries with random damage.

**Symptom.** The registry had just moved to a new node, and all disks but one were lost, with the signed head of that move. Every `recover` timed out and said to run it again.

**Cause.** The surviving log had the new node as a voter, but no signed registry gave it a replica. It was alive, so the recovery waited for an answer that could not come.

**Fix.** A recovery waits only for the nodes of the open sets, and for those that may still run a former replica. Another voter counts as absent, so the refusal names `--lost-node`.

**Test.** `TestRecoverNamesALiveVoterThatTheRegistryGivesNoReplica`. The case that showed it now also follows that flag, and resumes the registry.

**Cost.** None.
