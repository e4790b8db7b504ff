# A view's start loaded every earlier rotation

- **Found by:** an independent model-run review of [the fix that links attesters by rotations](renewal-adds-an-attester.md), which caused it.
- **Symptom:** With 200,000 rotations of writers' grants before the attesters' grants, a start took 2.8 s and 423 MiB instead of 0.1 s and 57 MiB.
- **Cause:** The view collected every proved record in one slice, and indexed each rotation in two maps.
- **Fix:** It streams the records and keeps 48 bytes of each. That start takes 2.3 s and 93 MiB.
- **Open:** Both still grow with the number of rotations. Replicas cannot select rotations by key, and a revoked linking grant is in no checkpoint's state, so a view that read fewer could count one holder twice and restore a forged snapshot. An index on the replicas is untried.
- **Test:** `TestStartBuffersNoRecordsOfRotations`. `TestStartReadsNoRotationsOfWriters` is the expected failure.
- **Cost:** One scan of the kept rotations for each linked key.
