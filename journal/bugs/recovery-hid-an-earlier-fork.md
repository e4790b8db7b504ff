# After a recovery, a consumer only warned about an earlier fork

**Found by** a model-run review of the known issues. No release has it.

**Symptom.** A consumer whose history had an epoch saw the head of a fork from before that epoch. It logged a warning, went on, and wrote no evidence.

**Cause.** Any epoch counted as the explanation of a conflict, wherever the two histories parted.

**Fix.** The epoch must lie within the other head. The consumer also compares the two heads' leaves just before each epoch, and a proved difference there is a fork.

**Test.** `TestForkBeforeAnEpochStopsAConsumer`, with heads that end before, at and after the epoch.

**Cost.** Four leaf proofs for each compared epoch of a conflicting head. [Some abandoned heads](short-abandoned-head-stopped-consumers.md) stop consumers, as in 9733fbdfae7e.

**Still open.** A head beyond the epoch is ignored while no replica proves its leaf (`TestForkBeforeAnEpochStopsAConsumerWithoutItsLeafProofs`).
A lost node stops answering as soon as it learns of the recovery, so stopping then would stop consumers after ordinary recoveries.

**The consumer cannot decide without that proof.** Take two lost nodes that each send a signed head of the same size beyond the epoch, and then stop answering. One history equals the recovered one up to the epoch, and the other differs before it.
Each head has only a root, which depends on abandoned entries that the consumer never gets, so it cannot compute either root or tell them apart. It must stop for both or for neither, and the first follows ordinary recoveries.
No field of the epoch helps, since the recovery did not see that head. In both cases the consumer delivers only the history that a majority has.

**Untried.** That argument holds only for the present protocol. A node could send a consistency proof with its head, or keep serving proofs of hashes after it learns of the recovery. Either would fix it, except against nodes of earlier releases.
