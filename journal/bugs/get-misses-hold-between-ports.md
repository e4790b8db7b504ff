# `get` of several ports showed no hold although one was always open

- **Found by:** an independent model-run test of the [fix for a port and its country's shard](get-misses-moving-hold.md), with views that paused briefly.
- **Symptom:** During `get 'nl/*'`, a hold was placed in `nl/ams`, and then the one in `nl/rtm` was released. `get` printed `"customs_hold":false`.
- **Cause:** `get` read the ports concurrently, and validated them only against the country's shard.
- **Fix:** If any shard has a row, `get` reads the shards again. If one's rows changed, it alternates between that shard and all others until the latter's are unchanged, so a key that is busy in one shard gets an answer.
  With `--min-position`, which accepts old positions, it still reads each once.
- **Test:** `TestGetShowsAHoldThatMovesBetweenPortsDuringTheRead`.
- **Cost:** For each level of containers, a `get` of several shards takes at least one more head and one more round trip to the view for each shard, 16 shards at a time. Without a majority, a head takes up to 3 s.
  If the rows change in two shards during every read until `--timeout`, it fails with `not_ready`.
