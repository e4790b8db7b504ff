# A retired key restarted the registry

- **Found by:** an independent model-run review of 1b735a8, which caused it. No release has it.
- **Symptom:** With two disks replaced and the third node down, a retired operator key restarted the registry and a shard, regained its authority and got a second receipt for a position.
- **Cause:** A node without a copy of the registry authorized its recovery by the genesis, which shows no later rotation.
- **Fix:** Such a node accepts only its own key.
- **Test:** `TestOnlyTheNodeKeyRecoversALostRegistry`.
- **Cost:** That recovery needs a node's key file.
