# A condition on a port's event passed over an unseen one in the country's shard

- **Found by:** a model that read the code. Tests then reproduced both cases.
- **Symptom:** A hold was saved in `nl`, and then a scan in the port. `get` printed the scan's position without the hold, and a condition with that position is true.
- **Cause:** `get` read both shards at once, each from a position that it had fixed beforehand. A view could be past that in the port, and not in the country's shard.
- **Fix:** `get` reads the port, then fetches the country's head, and reads that shard from there. That also holds with `--min-position`, unless it is 0.
- **Test:** `TestPortsPositionFromGetCoversEarlierEventsInCountryShard`.
- **Cost:** For each level of containers, such a `get` takes one more head and one more round trip to the view. Without a majority of the country's shard, each of those heads takes up to 3 s.

## Open: a port whose clocks are ahead

If the port's log time is ahead of the country's, a hold that is saved in `nl` after the read can have an earlier time than the port's event, and the condition passes.
The read and the hold must both fall within that difference. `TestConditionOfPortWithFastClocksCoversLaterEventInCountryShard` is the expected failure.

No rule on one position can fix that. With right clocks, the order hold, scan, read, condition must succeed. With the port's clocks ahead for a while, the order
scan, read, hold, condition gives the same two logs and the same request, because shards have no common order. Only a condition that also names the position
that was read in the country's shard tells them apart. It would protect only callers that send it, and requiring it would refuse every present program's conditions on such keys. That is untried.
