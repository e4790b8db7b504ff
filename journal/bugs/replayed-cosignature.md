# A replayed cosignature passed a witnessed audit

- **Found by:** a model's review of the code.
- **Symptom:** `audit --witness` accepted a cosignature of any age, so replicas that all returned to an old head could hide every later entry.
- **Cause:** The audit ignored the cosignature's time, and replicas had an idle shard's head cosigned only once.
- **Fix:** Online commands count only cosignatures of the last 10 minutes, and replicas renew them every 2. A witness never cosigns a head below its latest. The protocol has no nonce, so its time is the only evidence of freshness, and a rollback can still pass for 10 minutes. Files have no such bound.
- **Test:** `TestAuditRefusesAReplayedCosignature` and `TestCosignatureOfAnIdleShardIsRenewed`.
- **Cost:** One request to each witness every 2 minutes for each idle replica. Such commands fail if the witness has been down for 10 minutes, if its clock is 8 minutes behind the auditor's, or on an idle shard with nodes of e21c547.
