# A view stayed ready after an added port had stopped

- **Found by:** an independent model-run review of the views.
- **Symptom:** `view 'nl/*'` passed `/readyz` and refused every read of a port that had opened after its start, once the key lost `read` there.
- **Cause:** The probe counted only the shards of the start.
- **Fix:** It also counts each shard that has served. The shard records that itself, since probes can miss it.
- **Tests:** `TestViewOfACountryIsNotReadyUntilAnAddedPortIsGrantedAgain`, `TestViewOfACountryIsNotReadyOnceAServedShardHasStopped`.
- **Cost:** After a deliberate revocation in one port, the view is unready until it is restarted.
