# A submitted erasure missed a port that had opened

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** `erase NLVLI --prepare` resolved to the country's shard. The port opened, and `submit` exited with 0 while the port kept an event of the key.
- **Cause:** The file had a [scope](submitted-revocation-misses-port.md) only for a wildcard or a public key.
- **Fix:** It has one whenever the argument is not the literal names of its shards, so `submit` fails and names the port.
- **Test:** `TestSubmitNamesAPortThatOpenedAfterItsErasureWasPrepared`.
- **Cost:** An earlier `sign` refuses such a file, and `submit` resolves the argument again.
