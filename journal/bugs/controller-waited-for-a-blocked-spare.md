# The controller waited for a spare that could not copy the shard

**Found by** a model-run reading of the controller, and then a model-run test with a spare whose disk was too small.

**Symptom.** The move from a dead node stayed open for 25 times `--dead-after`, although another spare was available.

**Cause.** The controller canceled a move only if the new node was dead, or lacked a setting or the feature level.

**Fix.** It also cancels a move whose new replica does not vote, reports `disk_full`, `replica_not_open` or `catch_up_failed`, and has kept its position for `--dead-after`.
It then prefers another spare for that shard, until it restarts or has tried them all. A slow copy reports no problem or advances, so it is not canceled.

**Test.** `TestControllerLeavesASpareThatCannotOpenTheShard`.

**Cost.** A copy that fails for `--dead-after` because of its sources starts again on another spare.

[A spare that already votes](voting-spare-with-a-full-disk.md) was fixed later.
