# An emptied peer accepted a moved node's old copy

**Found by** a model-run review of the [incarnations](../decisions/last-copy.md#two-copies-of-one-node).

**Symptom.** Node 3 lost its disk and rejoined while it could not reach node 1, which had moved. The copy on node 1's former host later elected it, although both lacked receipts.

**Cause.** A node learned an incarnation only from that node itself.

**Fix.** Each node sends every incarnation that it knows ahead of any later message on each connection. The recipient writes them to its log before
anything that it acknowledges, and ends a connection with a lower one. So a replica that joins knows what its leader knew. Promoting only a learner
that has met every voter was rejected: no replica could then join while a node is down.

**Test.** `TestEmptiedPeerRefusesTheOldCopyOfAMovedNodeThatItNeverMet`.

**Cost.** One byte in the hello, and one frame on each connection after a node's reboot. A node of e21c547 is sent no such frame, and keeps the gap.
A malicious node could already make its peers confirm their disks again; a false incarnation now reaches their peers too.

**Limit.** If every disk that recorded the move is lost, nothing shows it. A majority has then lost data, so `recover` needs an accepted loss.
