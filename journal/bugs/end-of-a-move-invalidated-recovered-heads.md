# The end of a move invalidated the heads of a recovery

- **Found by:** a model's review of the code, and then reproduced on real processes.
- **Symptom:** A move from C to D of the set A, B, C lost B and D. After `recover`, A and C signed a receipt's head. The move's delayed second entry then made that head `invalid_head`.
- **Cause:** That entry ends the old set at a position that the command read before the recovery returned to this set.
- **Fix:** `recover` first records the move's rollback, which makes the delayed entry invalid. An independent model-run review showed that a node which restarted empty must count as lost too.
- **Test:** `TestDelayedEndOfAMoveInvalidatesNoHeadOfARecovery`, `TestRecoverCancelsAMoveWhoseNewSetHasAnEmptyReplica`.
- **Cost:** Such a recovery needs a leader of the registry, and cancels the move even if the replicas then refuse.
- **Not covered:** A move of the registry, which can record nothing before its recovery, a move that is already a rollback, and a new set whose intact majority answers `recover` but is then slow to join. From feature level 3 a fence covers all three: `recover` appends one for every open move, and the move's last entry is invalid after it (`TestRecoveryFencesTheDelayedEndOfARollbackAndOfARegistrysMove`).
