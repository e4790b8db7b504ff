# A witness could not write its documented directory

**Found by.** An independent model-run test of deployment.

**Symptom.** Under the systemd unit, a node with the documented `state_directory` exited. No document covered containers.

**Cause.** That directory was outside the unit's `ReadWritePaths`.

**Fix.** The documents use `/var/lib/chainlog/witness`, and [cover containers](../../docs/guides/deploy.md#run-in-a-container).

**Test.** `test/commands.TestSystemdUnitMayWriteTheDocumentedWitnessDirectory`.

**Cost.** None recorded.
