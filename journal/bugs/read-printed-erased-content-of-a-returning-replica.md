# `read --node` printed erased content of a returning replica

- **Found by:** `TestCompactWaitsForAReplicaThatWasAway`, which failed in 7 of 50 runs. At 174df3d it failed in 3 of 49.
- **Symptom:** Just after a replica's restart, `read --node` printed an event that was erased while it was down.
- **Cause:** A restarted replica may serve its earlier state within `max_staleness`. `read` took its end from a confirmed head, but fetched pages before that replica had reached it.
- **Fix:** Without `--to` and `--follow`, `read --node` first waits until the replica has that head.
- **Test:** The same, unchanged. It then passed 60 of 60 runs.
- **Cost:** With a replica that is down or stuck, the command fails one `--timeout` later.
