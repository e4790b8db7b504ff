# `audit --grant` accepted a position without a grant

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With another shard's position, the trail was empty and the exit code 0, so a stolen key seemed to have written nothing.
- **Cause:** Nothing checked the position.
- **Fix:** A passed audit without a match reads that record, and fails unless it is a grant. An export's audit does not check a position before its first.
- **Test:** `TestGrantFilterRefusesAPositionThatIsNoGrant`.
- **Cost:** One read after an empty trail.
