# The sink, `--since` and temporary S3 keys

An independent model-run test found these with real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After `DROP TABLE chainlog_events`, the sink printed `ready` beside 0 of 100,195 rows, and never copied them. | It created the table again, and kept the cursors. | The transaction that creates the table deletes the cursors. | `TestSinkCopiesADroppedTableAgain` |
| A value too large for a user's index stopped one shard, erasures included, while the sink kept running and retrying. | SQLSTATE class 54 counted as temporary, as did P0, a trigger's exception. | The sink exits, as its page says. | `TestSinkExitsIfAnIndexOrATriggerRefusesARow` |
| `read --after CURSOR --since TIME` printed entries before that time. So did a cursor file whose cursor preceded its stored time. | Every cursor disabled `--since`, although only an age moves between attempts. | A time filters after a cursor too. An age with `--after` is still ignored, which the manual now says. | `TestReadSelectsByTimeTypeShardAndCursor` |
| Once `credential_process` failed, a node sent no request in the second half of its key's lifetime, and ran the program 41 times in 9 s. | A failed renewal was the request's error. | The key is used until it expires, and the next attempt is at half of the remaining time. | `TestValidKeyOutlastsAFailedRenewal` |
