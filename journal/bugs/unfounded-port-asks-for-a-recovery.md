# A port that was never founded reports `needs_recover`

**Found by** an independent model-run test of ports, on real processes.

**Symptom.** With the link between the founder and one other node cut, `status` said that too many replicas had lost their data. Nothing was lost, and the port opened when the link returned, although `needs_recover` means that waiting cannot help.

**Cause.** The third node has an answer from every peer, and none has a log. `needsRecover` takes that for a loss, and does not ask whether the founder could still found the shard.

**Open.** No fix was tried. The report would have to share the condition of `foundShard`, and `recover` uses it to skip its wait for an election.

**Test.** `TestUnfoundedShardWithACutLinkNeedsNoRecovery` is the expected failure.
