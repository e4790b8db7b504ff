# A voter on another history is never repaired

**Found by** an independent model-run test of upgrades.

**Symptom.** After one start with c66c6c60ddc0, a replica had derived other records from the same Raft entries. It kept voting and could lead, but no peer could use its signatures. With one other node stopped, no append got a receipt. `status` showed a lag of 1.

**Cause.** Replicas compare roots only at equal sizes, and only logged a difference. `status` takes every voter for a copy of the leader's history.

**Fix.** A voter that has not agreed with a majority on its latest head for 5 s compares chain hashes with its peers. If a majority of the replica set shares another hash under a signed head, the node reports `diverged_replica`, moves the replica to the quarantine, and rejoins empty under a new Raft ID.
The majority may be the fork, so nothing is deleted, and `records_quarantined` stays until an operator removes the directory.

Until that majority holds its whole history, the replica is only reported, and still votes: the others may need its earlier records. Its signatures count for no other history, so that costs no receipt.
A replica outside the Raft group does not vote, and is left to the rules for recoveries.

**On a full disk.** The first fix also waited until the node was above `reserve_bytes`, so the shard had no receipts if another node failed meanwhile. The quarantine is a rename, and the new replica stays within the followers' budget,
so the node now waits only for a successful sync of the replica. Without that, the quarantine would lack the records that only the write-ahead log has. A sync that finds no space releases a ballast; a node without even that
stores no entry, so it has failed like one that is down. Stopping the replica without the quarantine would have given no receipt either.

**Tests.** `TestDivergedReplicaBelowItsReserveIsQuarantinedAndRejoins` gets a receipt with another node stopped. `TestVoterThatAnEarlierReleaseForkedQuarantinesItsRecordsAndRejoins` starts an archive that the two releases forked. `TestOnlyAMajorityOnOneOtherHistoryMakesAReplicaDiverged` compares the decision with a model.

**Cost.** Two calls to each peer a second, for a shard whose head has stalled for 5 s while a majority of the other replicas runs.

**Still open.** `TestDivergedReplicaStopsVotingWhileAPeerLacksEarlierRecords`. A fix needs a replica that serves its earlier records without voting.
