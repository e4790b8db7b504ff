# Damage that the tail's uploader found was never repaired

**Found by** an independent model-run test of the operator's tools. The comparison of a chunk's stubs with the local records, which is not released, made it likely.

**Symptom.** With one damaged byte in a follower's open segment, every `compact` timed out, and `status` had no problem.

**Cause.** The uploader passed no failed read to the replica's repairer.

**Fix.** It reports the failure of each round, and the two local errors that a verification does not return as they are.

**Test.** `TestUploaderReportsLocalDamageForItsRepair`.

**Cost.** None.
