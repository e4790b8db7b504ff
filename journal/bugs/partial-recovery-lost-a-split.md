# A port was written in two shards after a partly failed recovery

**Found by** a model-run code review, and reproduced on real processes.

**Symptom.** `recover 'nl/*'` resumed `nl` from before a split, and refused another shard. `status` passed after that one's recovery, but a running Writer's hold for the port was saved in `nl`, where the port's release did not lift it.
A second test found the opposite: after a restore from the store, `recover` failed for hours with "may lack the split", although the shard had it.

**Cause.** Only the command's last step repeated a split, and any error skipped it. That step sent every split again, and the answer to a repeat needs the history's index.

**Fix.** The leader of the country's shard submits the planned split of each port that it lacks and that has a record after its genesis. It reports `split_missing` while that fails.
The command repeats a split whenever the country's shard has resumed, because its key can replace a planned split that is no longer valid. It first asks the shard's state.

**Tests.** `TestNodesRepeatASplitThatARecoveryHasLost` and `TestRestoredCountryShardBeforeItHasReadItsHistory`.

**Cost.** That leader compares its splits with the registry twice a second.
