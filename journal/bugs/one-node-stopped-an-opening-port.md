# One unreachable node stopped a port that was being opened

**Found by** an independent model-run test of clients, on real processes.

**Symptom.** One node of three was cut off from its peers, but answered the operator. After `shard create`, the port's writers and readers failed until it returned, although the country's shard had a majority and no split.

**Cause.** A new shard needs each of its nodes once. Clients use the country's shard only if a majority of the registered port says that it is pending, and the port had no majority.

**Fix.** `shard create` registers a port only after each of its nodes has confirmed a head of the registry or of the country's shard, if it has one of those.

A node can still fail between that check and the founding, and a further model-run test showed the same outage with a broken link between two followers, which both reach their leader.
So a replica that has never joined the port now asks the others, and answers `port_pending` if a majority of the only replica set has never joined either. That is the claim on which a founding rests, and nothing commits without one of them.
`shard create` took `port_pending` for proof of a majority, so it now waits for the genesis before it splits the country's shard.

| Option | Why not |
|---|---|
| Fall back whenever the country's shard has no split | After a recovery that has lost the split, it would send an open port's events and reads to the country's shard. |
| One replica that has never joined answers alone | The others may have opened the port without it. |

**Tests.** `TestPortIsNotRegisteredWhileOneOfItsNodesIsCutOff`, `TestWriterKeepsItsCountrysShardWhileANodeOfItsNewPortIsDown`, `TestReplicaThatHasNeverJoinedNeedsAMajorityOfSuchReplicas`.
With the link between the founder and another node cut, `append` got a receipt of the country's shard, and one of the port after the link returned.

**Cost.** Two more round trips to each node in `shard create`, which also waits for a node that is still joining that shard. One field in `FetchHead`, and that call for each request to an unfounded port.
Nodes of earlier releases do not count toward the majority. An earlier `shard create` takes the new answer for a founded port, and splits the country's shard. That stops the port's running writers too, which it did not before, so the upgrade steps begin with that command. [`recover` did the same](recover-split-an-unfounded-port.md).

**What remains.** The clients still fail while the port has neither a majority of voters nor one of replicas that have never joined: in a set of two, or if a second node has joined and one of the two fails before the third has.
A node that reached the registry only after the port's creation, following a reboot or with a new disk, cannot claim never to have joined. `TestWriterKeepsItsCountrysShardWhileOneOfItsNewPortsTwoNodesIsDown` and `TestWriterKeepsItsCountrysShardWhileANodeOfItsNewPortIsDownAndAnotherHasANewDisk` are the expected failures.
