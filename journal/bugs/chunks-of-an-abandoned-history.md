# A chunk of an abandoned history counted as the replica's own

**Found by** an independent model-run test of the object store.

**Symptom.** After a recovery, `compact` and `status` passed while a chunk kept an erased payload, or cited a lost tombstone so that no restore passed it.

**Cause.** A chunk was judged by the chain hash in its name. One on the shared prefix passed, although its head, its stubs and the erased position in its name were of the abandoned history. A running replica also kept its stored position across a recovery, and each round forgot the damage that the last had found.

**Fix.** `ShardStore.ClassifyObject` calls an object own, foreign or unreadable, for segments, starts and chunks. A chunk whose head or stubs are not the replica's is replaced. The tail is read again after a handover, a refused write, another owner record or an abandoned head, and `status` fails if that takes 10 s.
The case that showed the lost tombstone now needs `--accept-loss-after` for the registry too, because `recover` asks for that while the store is unreachable. Nothing else in it changed.

**Test.** `TestChunkWithTheHeadOfAnAbandonedHistoryIsErased`, `TestChunkWithAStubOfAnAbandonedTombstoneIsReplaced`, `TestRecoveryOfARunningReplicaVoidsItsStoredPosition`, `TestPositionIgnoresADamagedChunkWhoseRepairHasFailed`, and the model `TestEachStoreAloneRestoresTheShardWhileTheStatusPasses`.

**Cost.** The verification of a chunk with stubs reads its records locally too.
