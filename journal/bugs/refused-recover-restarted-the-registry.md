# A refused recovery restarted the registry

- **Found by:** an independent model-run review of 1b735a8, which caused it. No release has it.
- **Symptom:** `recover` refused a `--head` and advised a restore, which then failed with `chain_mismatch`.
- **Cause:** It restarted a lost registry from its genesis before it checked the flags for other shards, since those checks need a registry.
- **Fix:** Only a command that names the registry and no other shard restarts it.
- **Test:** `TestRefusedRecoverDoesNotRestartALostRegistry`.
- **Cost:** The other shards need a second command.
