# A conditional release lifted a hold because of a slow clock

- **Found by:** an independent model-run review of the clients' fixes. e21c547 has the bug too.
- **Symptom:** A release with a port's position was saved over a hold that the country's shard had acknowledged 8 s earlier, while that shard's log time was 5 s behind.
- **Cause:** The condition named the latest event of two shards, which the node ordered by their log times. One position cannot show what was read in the other shard.
- **Fix:** The condition is the sum of the key's last positions in both. Neither ever falls, so a read has the present sum only if it has both present positions. `get` prints it as `if_last_position`. No message or file changes its format, and the node reads no event, so an outage of the object store no longer delays it.
- **Test:** `TestConditionOfPortWithFastClocksCoversLaterEventInCountryShard`, `TestGetAndFailedConditionGiveTheSumOfBothLastPositions` and `TestConditionOfPortWithEvictedEventsInBothShards`.
- **Cost:** For a key with events in both shards, a receipt's position or `state.last_position` fails, with the sum as the actual position, and `get` takes one more round trip to the view. `--min-position` of such a port always asks for the port's head.
- **Open:** A port's release lifts the holds of the country's shard from before the port opened, and log times still decide which those are. `TestReleaseInPortWithFastClocksLeavesLaterHoldInCountryShard` is the expected failure.
- **Attempts:** Both were reverted.
  - A port's release that lifts no hold of the country's shard passes that test. But an earlier hold then stays open after the port's release, and `TestConditionOfPortCoversCountryShard` fails.
  - With a field for that shard's size in `CreateShard`, `read` of 174df3d fails with `chain_mismatch`. Every client and node decodes the registry, so all would have to be upgraded before a port opens.
    It would not help an existing port: no entry of the registry or the port names a position of the country's shard, so only the clocks order them.
