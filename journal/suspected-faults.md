# Suspected faults

Models found these by reading the code, unless a row says otherwise. None has been reproduced, so none has a test.

| Area | Suspicion |
|---|---|
| Outbox | It signs again after `wrong_key`, so a copy that is delayed across a rotation away and back may be a duplicate. |
| Registry | A node judges `configure` by its own clock until a majority has answered once. It has no better clock then, and a refusal would prevent `recover`. |
| Object store | Nobody lists the objects of a lost shard that is not created again. A delayed upload, or one by `restore`, holds erased content until a replica rewrites it. |
| Catch-up | In one run on separate machines, a [former leader caught up slowly](former-leader-caught-up-slowly.md). |
