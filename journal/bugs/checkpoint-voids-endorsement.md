# Any key could void a prepared endorsement

Found by an independent model-run review of the earlier fixes. A key without a grant requested a checkpoint of the registry while the root keys signed, and `submit` was refused.

- **Cause.** An endorsement names the root of the log before it, and any reader may have a checkpoint appended to a log that does not end with one.
- **Fix.** `shard endorse` first has that checkpoint appended itself.
- **Test.** `TestKeyWithoutAGrantCannotVoidAPreparedEndorsement`.
- **Cost.** This `--prepare` can append one checkpoint.
