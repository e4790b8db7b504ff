# A port's condition from `get` was false after an erasure in the country's shard

- **Found by:** an independent model-run review of 6e45db3, which caused it.
- **Symptom:** After a key was erased in `nl`, every `if_last_position` that `get` printed for it in a port was refused, also after new events there.
- **Cause:** `get` added up the positions in the views' rows, which lack erased and expired events. The node counts them.
- **Fix:** `get` looks up the country's position with the node's function, and uses it if its answer reflects that position.
- **Test:** `TestConditionFromGetCountsAnErasedEventOfTheCountryShard`.
- **Cost:** `get` of one port with a predecessor also fetches position lists from that shard.
- **Limit:** If the key has no row, that lookup fails, or `--min-position` is 0, the sum comes from the rows alone. The refusal then has the actual one.
