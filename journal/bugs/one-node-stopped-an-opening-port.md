# One unreachable node stopped a port that was being opened

**Found by** an independent model-run test of clients, on real processes.

**Symptom.** One node of three was cut off from its peers, but answered the operator. After `shard create`, the port's writers and readers failed until it returned, although the country's shard had a majority and no split.

**Cause.** A new shard needs each of its nodes once. Clients use the country's shard only if a majority of the registered port says that it is pending, and the port had no majority.

**Fix.** `shard create` registers a port only after each of its nodes has confirmed a head of the registry or of the country's shard, if it has one of those.

**Still open.** A node can fail between that check and the founding, and a node with neither shard is not checked. A further model-run test showed the same with a broken link between two followers, which both reach their leader.
Falling back whenever the country's shard has no split was rejected. After a recovery that has lost the split, it would send an open port's events and reads to the country's shard.
A safe fix needs a majority of the port's replicas to state that they have never joined, which is a new message.

**Tests.** `TestPortIsNotRegisteredWhileOneOfItsNodesIsCutOff`, and the expected failure `TestWriterKeepsItsCountrysShardWhileANodeOfItsNewPortIsDown`.

**Cost.** One more round trip to each node in `shard create`, which also waits for a node that is still joining that shard.
