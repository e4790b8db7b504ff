# Restarted views waited for their own descendants

- **Found by:** an independent model-run test of the views.
- **Symptom:** At a second mass restart within a minute, most of 24 views stalled for 10 to 30 s.
- **Cause:** Each view asked a random replica for its parents, and each replica had a tree of its own.
- **Fix:** All views ask the replicas in an order that the manifest sets. Chunk requests still have no cycle check: if the first replica answers only some views at two restarts, a cycle can form, which the 10 s timeout ends.
- **Test:** `TestAllViewsAskOneReplicaForTheTreeOfAManifest`.
- **Cost:** None.
