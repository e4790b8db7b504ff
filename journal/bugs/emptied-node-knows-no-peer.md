# An emptied node knew no running peer

**Found by.** Independent model-run tests of replication and of the operator's tools.

**Symptom.** Two of the first three nodes were replaced, and the third started with an empty disk. It never rejoined.

**Cause.** It knew only the addresses in the genesis and in `seed_addresses`. Of two peers the one with the lower number dials, so
nobody dialed it.

**Fix.** Nodes announce their address to silent peers, which then read the registry there. A node that its copy does not list
listens for announcements once no known node answers. An announcement needs a certificate from the country's CA; an empty node
that does not know the current CA dials only the caller's own IP address.

**Tests.** `TestEmptiedNodeRejoinsAfterItsFirstPeersWereReplaced`.

**Cost.** A new stream protocol. Every 2 s, one connection attempt to each silent peer, and at most one more from each replica of
the registry.
