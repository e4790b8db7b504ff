# `recover` timed out on a shard with lost public keys

**Found by** an independent model-run test of recoveries, on real processes.

**Symptom.** On a last replica without its `.signers` file, beside empty peers, `recover` took about 11 ms for each record. With 70,000 events it ended with `deadline_exceeded`.

**Cause.** [The search of earlier records](recover-gave-up-records-with-a-lost-public-key.md) was the last source. Before it, each peer failed nine requests for each record.

**Fix.** It is the first source. Its records pass their frames' checksums, and the chain hash confirms them as any others. On a saturated machine, 20,000 events now take 5 s.

**Test.** `TestRecoveryOfLostPublicKeysDoesNotAskAPeerForEachRecord`.

**Cost.** A frame with other damage is searched for a lost key before a peer is asked. The time is still linear, so a longer shard can need a larger `--timeout`.
