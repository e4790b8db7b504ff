# A node's key cannot resume a backup with an open move

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** After the restore, `recover` with the node's key fails with `unknown_grant`. If the shard's backup predates a finished move, the shard resumes, but the command fails in the same way.
- **Cause:** Both need a change of the registry, which a node's key may not make. The rollback is needed since [empty replicas count as lost](end-of-a-move-invalidated-recovered-heads.md). No release accepts a node's key here.
- **Fix:** None. Skipping the rollback would let a delayed end of the move invalidate heads again. The registry does resume, so the root keys can rotate its operator's grant, and the new key resumes the shard.
- **Test:** `TestNodeKeyResumesABackupWithAnOpenMove`, expected to fail. It also checks that procedure.
