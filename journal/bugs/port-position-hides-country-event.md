# A condition on a port's event passed over an unseen one in the country's shard

- **Found by:** a model that read the code. Tests then reproduced both cases.
- **Symptom:** A hold was saved in `nl`, and then a scan in the port. `get` printed the scan's position without the hold, and a condition with that position is true.
- **Cause:** `get` read both shards at once, each from a position that it had fixed beforehand. A view could be past that in the port, and not in the country's shard.
- **Fix:** `get` reads the port, then fetches the country's head, and reads that shard from there. That also holds with `--min-position`, unless it is 0.
- **Test:** `TestPortsPositionFromGetCoversEarlierEventsInCountryShard`.
- **Cost:** For each level of containers, such a `get` takes one more head and one more round trip to the view. Without a majority of the country's shard, each of those heads takes up to 3 s.

Clocks that differ caused the same symptom, until [conditions became sums](port-position-lifts-country-hold.md).
