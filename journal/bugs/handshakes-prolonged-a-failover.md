# Thousands of writers kept a shard from recovering

**Found by.** An independent model-run test of overload.

**Symptom.** With 8,000 writers on three one-core nodes, a pause of 1 s left 5% goodput for the remaining 50 s, and term 17. The load generator was
saturated too.

**Cause.** Handshakes starved the heartbeats, and each election caused more handshakes.

**Fix.** A node paces handshakes, skips abandoned ones, and takes its peers' first. A Writer keeps a replica that answers pings. See
[the measurements](../decisions/failover-under-load.md#thousands-of-writers-on-small-nodes).

**Test.** `internal/rpc/transport.TestHandshakesArePacedAndAbandonedOnesCostNothing`,
`client.TestWriterKeepsAReplicaThatAnswersPingsDuringAnElection`, `client.TestWriterKeepsASlowReplicaThatAnswersBeforeAnyHandshake`. Only a benchmark
has the 8,000 writers.

**Cost.** The paused node's writers reconnect at the paced rate: the ack p99 stayed above 1 s for 5 s.
