# Suspected faults

Models found these by reading the code, unless a row says otherwise. None has been reproduced, so none has a test.

| Area | Suspicion |
|---|---|
| Outbox | It signs again after `wrong_key`, so a copy that is delayed across a rotation away and back may be a duplicate. |
| Grants | Before a key's first entry, some clients download every grant that others have given it. |
| Registry | Admission misses the removal of a node key that is still being committed. A node judges `configure` by its own clock until a majority has answered once. |
| Witnesses | Replicas that roll back and replay an old cosigned head pass `audit --witness`; only `--head` exposes them. |
| Object store | Nobody lists the objects of a lost shard that is not created again. A delayed upload, or one by `restore`, holds erased content until a replica rewrites it. |
| Fan-out | A stripe's children are authorized by key alone, so a shared key may outlast a change of the allowlist. |
| Catch-up | In one run on separate machines, a [former leader caught up slowly](former-leader-caught-up-slowly.md). |
