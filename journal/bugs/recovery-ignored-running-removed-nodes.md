# A recovery gave up the receipts of running, removed nodes

**Found by** an independent model-run test of the fix for [a shard that resumed before its registry](shard-resumed-before-its-registry.md).

**Symptom.** A restored port resumed on nodes that a longer registry had removed, and issued receipts. After that registry was restored, `recover` resumed the port from the backup again, and exited with 0.
The port had resumed through `--accept-loss-after`, through a `recover` of the port alone after the registry's refusal, or on a node of 9733fbdfae7e, which ignores `is_registry_refused`.

**Cause.** `addFormerNodes` counts a removed node as lost, and nothing asked it.

**Fix.** `checkRemovedNodes` asks each removed node that had a replica of the data shard. If one answers and stores a replica, the recovery refuses until `--lost-node` names it.

**Test.** `TestRecoverNamesARemovedNodeThatHasResumedItsShard`.

**Cost.** Up to 3 s for each request if such a node's address drops packets. A removed node that returns with an old disk must be named or stopped too.

**Second fix.** A port [no longer resumes before its registry](shard-resumed-before-its-registry.md).

**What remains** is a limit. An operator can recover the shorter registry, which accepts the loss of the longer one, and later wipe it and restore the longer one after all. An earlier release's command can also still resume a port first.
The second restore then gives up what the port has taken meanwhile, like any receipt after the given heads. A removed node that does not answer counts as lost without a flag, since most are gone for good, and no other node has a trace of its receipts.
In one run, a removed node that had followed the shorter registry's epoch stopped answering once it learned the longer one's. That test ends with this expected failure.

The check first refused every rehearsal beside a running country, which `TestCountryIsRehearsedAndThenRestoredWithoutItsNodeKeys` showed. A node whose store has `access=read-only` now skips it.
