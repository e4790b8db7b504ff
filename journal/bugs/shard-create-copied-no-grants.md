# `shard create` copied no grants after an outage

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The nodes were unreachable for the first 12 s of the command. It exited with 0, and the port refused the country's scanners.
- **Cause:** Every error in the lookup of the country's shard, a timeout too, counted as its absence. `Client.ResolveWriteShard` had the same mistake.
- **Fix:** Only `unknown_shard` does; any other error fails the call.
- **Test:** `TestCreateAfterAnOutageOmitsNoGrants`.
- **Cost:** None.
