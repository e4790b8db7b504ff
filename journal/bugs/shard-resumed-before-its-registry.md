# A restored shard resumed before its registry

**Found by** an independent model-run test of disasters, after [the first fix](shard-resumed-on-a-retired-replica-set.md).

**Symptom.** A port's nodes were replaced and removed after the restored backup. The registry's recovery was refused (a newer head, unreadable chunks), or found the moves in a damaged copy.
The port resumed on the removed nodes all the same. The longer registry then cut them off, and their receipts were lost or the command hung.

**Cause.** A shard's recovery looked for a later move only in a readable stored registry. The registry's own recovery has more sources, and ran concurrently or later.

**Fix.** `findLaterRegistry` and `checkRegistry` make the decision. While the registry has no leader, or the node's copy is behind that leader, a shard accepts no loss if:

- the operator's command has failed to recover the registry, or has a later head of it;
- a damaged copy has later records; or
- the stored registry has moved the shard, or cannot be read to its end.

`recover 'nl/*'` runs the registry before each shard with an accepted loss. At first `recover SHARD --accept-loss-after` overrode the last two signs.

**Second fix.** The signs missed a longer registry that only a backup has, the override skipped them, and a node before feature level 4 has none. A port could so [still resume on removed nodes](recovery-ignored-running-removed-nodes.md).
`requireRunningRegistry` now needs no sign: with `--head` or `--accept-loss-after`, the command marks the registry as refused unless it has a leader and confirms the command's copy.
The command sends such a request to no earlier node. The signs remain for `--lost-node` alone, which resumes no restored replica, and for an earlier release's command.

**Tried first.** Heads resumed no shard without a leader of the registry. That is simpler, but refused the recovery of one shard beside a restored registry that nothing showed to be stale, which eight tests do. The second fix accepts that cost: about 25 tests now recover the registry first.
Two tests need a shard that runs before its registry, and call the node as an earlier command does.

**Tests.** `TestAcceptedLossResumesNoShardUnderAStaleRegistry`, `TestRestoredShardDoesNotResumeUnderARefusedRegistry` and `TestRestoredShardDoesNotResumeBesideALongerDamagedRegistryCopy`.
For the second fix, `TestRecoverNamesARemovedNodeThatHasResumedItsShard`, `TestRecoverResumesNoShardThatOnlyTheStoredRegistryHasMoved` and `TestEarlierReleaseGetsNoRequestThatNeedsALaterCheck`.

**Cost.** Such shards resume one election after the registry. With nodes' keys, the registry's node comes first. The field `is_registry_refused`, which an earlier release ignores.
No shard resumes with `--head` or `--accept-loss-after` while the registry has no majority.
