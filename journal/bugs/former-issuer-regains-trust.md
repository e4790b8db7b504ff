# A former issuer could change a key's subject

- **Found by:** an independent model-run review of fcc57dc.
- **Symptom:** A scanner that had changed brokers signed under the former one's grant with a forged subject, although the present one's renewal was live. A stranger could restore a subject that the key had left.
- **Cause:** The issuers and the subjects of all used grants went into two unrelated sets, from which only pruning had removed any. Held and pruned grants also had separate code.
- **Fix:** `internal/writerstate` describes every tenure from the log alone, with its end and its first and last entry, and applies [one rule](../../docs/reference/client.md#which-grant-a-key-uses) to that list. An ended grant gives its issuers only the renewal of its subject, while the key still has that subject.
- **Test:** `TestFormerIssuerCannotChangeTheSubject`. `TestAcceptanceMatchesModelAndIgnoresCheckpoints` compares 200 random histories with a model that has no checkpoints.
- **Cost:** A key with two subjects from unrelated issuers needs `accept` for a late renewal of one that it has stopped using, which looks like a former issuer's grant. Any late renewal needs a replica with the shard's history until its first use. The index of grants also reads and keeps each revocation.
- **Limit:** Only the first and last 64 past tenures are searched. If later ones displace the latest used grant, an earlier one's subject can be renewed by its own issuers.
