# `get` of a port showed no hold although one was always open

- **Found by:** a model-run review of the order of `get`'s reads. A test then reproduced it.
- **Symptom:** During a `get`, a hold was placed in the port, and then the one in the country's shard was released. `get` printed `"customs_hold":false`.
- **Cause:** `get` merged the port's rows from before both events with the country's from after them.
- **Fix:** If the country's shard has a row of the key or of its containers, `get` reads the two shards in turn, each from a new head, until one's rows are unchanged.
  With `--min-position`, which accepts an old position of the port, it still reads each once.
- **Test:** `TestGetShowsAHoldThatMovesFromCountryShardToPortDuringTheRead`.
- **Cost:** For each level of containers, such a `get` takes at least one more head and one more round trip to the view. Without a majority of the port, each of those heads takes up to 3 s.
  If the rows change in both shards during every read until `--timeout`, it fails with `not_ready`.
