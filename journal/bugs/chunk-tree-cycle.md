# Restarted views waited for their own descendants

- **Found by:** an independent model-run test of the views.
- **Symptom:** At a second mass restart within a minute, most of 24 views stalled for 10 to 30 s.
- **Cause:** Each view asked a random replica for its parents, and each replica had a tree of its own.
- **Fix:** All views ask the replicas in an order that the manifest sets. If the first replica answers only some views, they still join different trees. So a request carries the index of its tree, and a relay in an earlier tree fetches nothing for it.
- **Tests:** `TestAllViewsAskOneReplicaForTheTreeOfAManifest`, `TestViewsInTheTreesOfTwoReplicasDoNotWaitForEachOther`.
- **Cost:** The field `tree_index` in `GetChunkRequest`, which earlier versions ignore.
