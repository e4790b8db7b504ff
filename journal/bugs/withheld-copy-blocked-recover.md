# A withheld last copy of the registry blocked `recover`

- **Found by:** an independent model-run test of the withheld registry.
- **Symptom:** One node withheld its copy. The other two lost their disks, and only one restarted. `recover --lost-node` failed with `unavailable`.
- **Cause:** The node served its copy again only once every other replica answered as empty, so the command could load no registry.
- **Fix:** It also serves it once a majority of the replicas answers, which `recover` needs anyway, and no node serves a head that lacks its records.
- **Test:** `TestRegistryIsRecoveredFromAWithheldCopyWhileALostNodeStaysDown`.
- **Cost:** If every holder of the recovered registry is only down, while a majority of the replicas is empty or withholds a copy, the abandoned copy is served.
