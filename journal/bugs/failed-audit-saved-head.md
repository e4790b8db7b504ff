# A failed witnessed audit wrote `--save-head`

Found by an independent model-run review of the earlier fixes. The registry lacked cosignatures, `audit 'nl/*'` exited with 5, and it saved its only shard's head.

- **Cause.** The head was saved by the shard's result alone.
- **Fix.** A failure of the registry's check also prevents it.
- **Test.** `TestWitnessedWildcardAuditFailsAfterAShardWasRemoved`.
- **Cost.** None.
