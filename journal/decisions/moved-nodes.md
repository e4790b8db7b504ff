# Finding nodes that have moved

**Problem.** Addresses are in the registry, whose replicas need those addresses to commit a change. After all nodes moved,
nothing resumed.

**Options.** Only the last was built.

- A table from node name to address in every configuration: a second source of truth that outlives the outage.
- Gossip of signed addresses: a new protocol, which needs seeds anyway.
- Look for the node's key among the seeds when a dial fails. The key and the CA are checked as before, so a seed needs no trust.

Probing every seed after each failure would turn one dead node into a handshake from every client to the survivors. So only
seeds that the registry lacks are probed, normally none. That alone misses nodes that take each other's addresses, so a key
at an unexpected address also makes its registered address a candidate. An address that drops packets costs 300 ms for each
dial until `node set-address` has run.

An expired CA remains circular: adding another needs a majority, which needs valid certificates.
