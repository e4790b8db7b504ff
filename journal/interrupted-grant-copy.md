# A repeated `shard create` left a revoked key live

Found by an independent model-run review of the changes to grants. `revoke` ran between the selection and the copy, `shard create` was killed, and its rerun exited with 0.

- **Cause.** Each run checked only its own copies against the source.
- **Fix.** A rerun fails with `unsafe_change`, and names each live grant from its key whose key and subject were revoked or replaced in the source. It revokes none, because the logs are the same when an operator has moved a scanner to the port. Open: `shard copy-grants` has no such check, because it would refuse every later copy after such a move.
- **Test.** `TestRepeatedCreateNamesAnEarlierCopyOfARevokedGrant`. `TestRepeatedCopyNamesAnEarlierCopyOfARevokedGrant` is the expected failure.
- **Cost.** A rerun reads both shards' grant entries, and also names a grant that was kept in the port deliberately.
