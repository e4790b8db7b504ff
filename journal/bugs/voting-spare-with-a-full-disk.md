# A move to a voting spare with a full disk could neither end nor be canceled

**Found by** the model that fixed [the controller's wait for a blocked spare](controller-waited-for-a-blocked-spare.md).

**Symptom.** A spare started from a checkpoint, voted, and filled its disk with the earlier records. While the old node was down, `shard move` waited for that copy and `--cancel` was refused.

**Cause.** The refusal keeps a live voter from being replaced by a dead one, and assumed that a move with a voting spare can always end. The controller assumed the same.

**Fix.** Both allow the rollback if the spare reports `disk_full` and lacks records or snapshots, and `shard move` names that way out. The Raft group already ends a rollback with the old node down.
Ending the move instead would report a copy that does not exist.

**Test.** `TestMoveToAVotingSpareIsCanceledOnlyIfItsHistoryDoesNotFit`. On real processes, a spare with 128 MB and a shard of 240 MB reached 0 free bytes. `--cancel` and a second move, and in another run the controller,
then moved the shard to another spare within 10 s. The full spare deleted its copy, and every receipt was readable.

**Cost.** From the rollback until the next spare votes, the shard has two live voters of three.
