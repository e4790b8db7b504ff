# A recovery gave up the receipts of running, removed nodes

**Found by** an independent model-run test of the fix for [a shard that resumed before its registry](shard-resumed-before-its-registry.md).

**Symptom.** A restored port resumed on nodes that a longer registry had removed, and issued receipts. After that registry was restored, `recover` resumed the port from the backup again, and exited with 0.
The port had resumed through `--accept-loss-after`, through a `recover` of the port alone after the registry's refusal, or on a node of 9733fbdfae7e, which ignores `is_registry_refused`.

**Cause.** `addFormerNodes` counts a removed node as lost, and nothing asked it.

**Fix.** `checkRemovedNodes` asks each removed node that had a replica of the data shard. If one answers and stores a replica, the recovery refuses until `--lost-node` names it.

**Test.** `TestRecoverNamesARemovedNodeThatHasResumedItsShard`.

**Cost.** Up to 3 s for each request if such a node's address drops packets. A removed node that returns with an old disk must be named or stopped too.
With a paused removed node, on a loaded machine, `recover 'nl/*'` took 12 s instead of 9 s, and its dry run 24 s instead of 8 s.

**Second fix.** A port [no longer resumes before its registry](shard-resumed-before-its-registry.md).

**Third fix.** An independent model-run test of recoveries showed that the check missed the case that was left: an operator recovers the shorter registry, and later restores the longer one after all.
The longer registry's recovery made the removed node abandon its own copy and restart, after which it waits for its listing and serves no status. The port's recovery then took it for gone.
The registry's own recovery now refuses first, if a removed node with a replica follows an epoch that this registry lacks. An ordinary restore has no such node, and needs no flag.
A node with `access=read-only`, which feature level 1 requires, had also skipped the whole check for the sake of rehearsals. It now skips only the nodes that the root keys have removed, as `restore --topology` does.

**Tests** of the third fix: `TestRegistryRecoveryNamesARemovedNodeThatFollowsAShorterRegistry` and `TestRecoverWithAReadOnlyStoreNamesARemovedNode`. The registry's recovery can now also wait 3 s for a removed node's address.

**Fourth fix.** A removed node that was stopped or cut off, or had restarted since it learned of its removal, still counted as lost without a flag, and no other node has a trace of its receipts.
A recovery with `--head` or `--accept-loss-after` now needs `--lost-node` for each silent removed node. `TestRecoverNamesARemovedNodeThatHasResumedItsShard` ends with that case.

- That had been rejected, since it adds a flag to every restore of a country that has ever removed a node, and may teach operators to give it unread. A silent loss is worse. The guide's own restore needs the flag, which its test showed.
- A country whose registry has never been recovered needs no flag, so the restore of one shard after `node replace` is unchanged. A first version lacked that exception.
- The nodes that `restore --topology` has replaced need no flag: the root keys have given them up, after its own check of their majorities.
- A status from an unlisted node would cover only the restarted one.

Keeping both histories is impossible, since they use the same positions.
