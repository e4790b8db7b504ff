# A returning node took entries before a revocation that it had missed

**Found by** an independent model-run test that paused or killed two of a port's three replicas while another shard saved revocations.

**Symptom.** The revoked keys got receipts from the port just after those nodes returned, although a running node had the revocations.

**Cause.** A node polls its peers in the background, and nothing ordered its first entries after their answers. A poll that began before a pause also says nothing about the time after it.

**Fix.** After a start, a pause of 1 s, or the return of a peer, a node asks every peer for its last page. A replica's queue waits for that after a start or a pause, or if its majority depends on a peer that has returned.
So a faulty minority delays nothing. The entries wait before their checks, so grants meet the new bars too.

| Option | Why not |
|---|---|
| Ask only the shard's other replicas | They may all have been down. |
| Wait for every peer without a limit | One silent node would stop all shards. |
| Skip a peer that was silent at the last such wait | Tried. After a partition it skipped the node with the revocation. |
| Answer `not_ready` | Every restart would cost refusals, where a round trip suffices. |
| A lease that continuous polls renew | Every pair of nodes would poll several times a second. |

**Tests.** `TestReturningNodesTakeNoEntryBeforeARevocationThatTheyMissed` for restarts and partitions, `TestPausedNodeWaitsForAnswersThatFollowThePause`, `TestOnlyTheReturnOfAMajorityDelaysAShard`, `TestRefreshEndsWithoutAPeerThatDoesNotAnswer`.

**Cost.** Those entries wait for a round trip to each node: up to 0.5 s for a silent one, and 2 s for one that sends pings and no answer, such as a node of 9733fbdfae7e without any revocation.

**After packet loss** the first fix still failed, as an independent model-run test showed in 5 of 10 rounds. The peers' links were dialed again at once, but the request went over an older connection that
stayed in TCP's backoff for seconds. A node now replaces that connection, and cancels its poll, whenever the peer's link connects. The same test's case with a backoff failed before. That alone left 1 of 8 rounds,
in which the node with the revocation was dialed again a second after the others. So after the reconnect of a peer that had fallen silent, a refresh waits 2 s for a silent node too. Doing so after every reconnect failed `TestWritersResumeWithARestartedReplicaBesideASilentOne`. The costs are a handshake for each reconnect,
and that wait when a shard regains its majority while another node is paused.

**No fix for the rest.** If no node that answers has the revocation, the shard's majority sees exactly what it would if the unreachable shard had saved none. It must take entries then, since a shard carries on
while others are down. A timeout is the only way to tell such a node from a slow one. `revoke` does not exit with 0 in that case, since it has no receipt from this shard, and the key ends when the nodes meet.
`TestShardTakesNoEntryBeforeARevocationThatOnlyAStoppedNodeHas` is the expected failure. Its predecessor left it to chance whether the registry's node had heard of the revocation.
