// Package replica is the state machine of one replica of one shard. It has no I/O, goroutines or
// clock of its own: inputs are method calls and outputs are returned as data, so the node and the
// simulation run the same logic.
//
// The types share no state, so each can have its own goroutine:
//
//   - [Replica] runs the Raft group, elections, membership changes and the restart rule.
//   - [Applier] turns committed proposals into records and results, identically on every replica.
//   - [HeadCollector] signs heads and gathers a majority of signatures.
//   - [Monitor], one for each node, tracks the liveness, delays and clocks of the other nodes.
//
// Invariants:
//
//  1. Positions, chain hashes and results derive from committed Raft entries only.
//  2. No Raft message is sent before the sender's term and vote are durable, and no entry is
//     acknowledged before it is durable.
//  3. A Raft ID names one unbroken history of durable writes. A replica that may have lost writes
//     steps no Raft message until its peers have bounded the loss; a replica that did lose writes
//     takes a new Raft ID, and keeps the rest of its log until a leader's log is as recent.
//  4. A Raft ID belongs to one generation. Founding a shard or recovering it starts a generation,
//     and Raft messages never cross generations.
//  5. A generation is provisional until it has enough voters for a receipt. Until then it takes no
//     proposal, and ranks as the log that it started from, whatever its number.
//  6. At feature level 2, a proposal that a generation inherits without a known commit is applied only
//     once a majority has stored that the generation is no longer provisional.
package replica
