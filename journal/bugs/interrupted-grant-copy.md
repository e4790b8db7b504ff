# A repeated `shard create` left a revoked key live

Found by an independent model-run review of the changes to grants. `revoke` ran between the selection and the copy, `shard create` was killed, and its rerun exited with 0.

- **Cause.** Each run checked only its own copies against the source.
- **Fix.** A rerun fails with `unsafe_change`, and names each live grant from its key whose key and subject were revoked or replaced in the source. It revokes none, because the logs are the same when an operator has moved a scanner to the port. `shard copy-grants` has the same check, and `--keep-public-keys` names the keys that were moved deliberately.
- **Test.** `TestRepeatedCreateNamesAnEarlierCopyOfARevokedGrant` and `TestRepeatedCopyNamesAnEarlierCopyOfARevokedGrant`.
- **Cost.** A rerun, and every `shard copy-grants`, reads both shards' grant entries. After a deliberate move, each needs the flag to exit with 0.
