# Two opposite recoveries leave a diverged founder

**Found by** seed 1988 of `TestRandomFaults`, the only failure in seeds 1 to 2,500. It fails at e21c547 too, and was not reproduced on real processes.

**Symptom.** `recover` ran on node 2 with node 1 named as lost, and then on node 1 with node 2 named as lost. Node 1 stopped before anyone joined it, and node 2
reconnected and resumed with node 3. Node 1 had applied another record at position 90. That record had no receipt, since no majority held it.

**Cause.** A provisional founder commits its inherited entries alone. After a mere reconnect, the other founder resumes without an answer from every node.

**Fix.** Each answer names the node whose recovery last froze its sender. A founder resumes without every node only if the answers that name another node, or none, are no quorum together with the absent nodes.

**Tests.** `TestOppositeRecoveriesLeaveNoDivergedFounder`, `TestEarlierRecoveryDoesNotOverrideALaterOne`.

**Cost.** An optional field in the report, which nodes of earlier releases neither send nor check. It is not stored, so a peer's restart during a recovery
with a lost node can need another `recover`.

**A second cause.** The earlier founder could still keep a record without a receipt that the later recovery lacked. [Deferring its inherited entries](../decisions/deferred-inherited-entries.md) fixed that, after the attempt below.
Records that it had applied before, as from a backup, go to its quarantine (`TestFounderOfAnOverriddenRecoveryQuarantinesItsRecordsAndRejoins`).

## Holding the inherited entries on the founder alone was no fix

**Tried.** The founder emitted no batch from its first uncommitted inherited proposal on, until a majority of the replica set were voters or learners.
That took about 25 lines in the apply pipeline, and changed no message or stored format. It was not kept.

**Measurement.** In the simulation, B has an entry that no other node holds, and recovers with C. It is isolated 0 to 99 ms later, in steps of 1 ms and with three seeds.
A and C then recover with B named as lost.

| Founder | Runs of 300 in which B has applied a record that the later recovery lacks | Delays at which that happens |
|---|---|---|
| Applies at once | 208 | From 0 ms until 62 to 72 ms, by seed |
| Waits until a majority are members | 9 | Three consecutive milliseconds for each seed |

In the remaining runs, B has added C as a learner and applied the entry, and C has no log yet. That interval includes C's copying of records, so it grows with C's lag.
The hold was also in memory only, so a restart of the founder would end it. The five random campaigns passed with 180 seeds each, so they do not detect the remaining runs.
No cluster test was run with it.

**The expected failure cannot judge such a change.** It compares the applied positions of two founders that nobody has joined. With the hold it still failed, because A
also held an entry with a receipt, of whose commit only B knew. Compared with the last receipt's position instead, it failed without the hold and passed with it.
But it isolates B only at 0 ms, so a fix must pass the whole range of delays too.

**What a fix needs**, from reading the code:

- The founder cannot wait for voters. A learner is promoted after it has installed a snapshot, whose point must follow its addition, and so the inherited entries.
- A snapshot from before those entries is unsafe as joins work now. The joiner then drops its own entries, which may be receipts, and reports the founder's `origin` as its log's version without holding that log.
- Copies on a majority are not enough. A provisional generation ranks as its `origin`, so a returning node with a later term of the old generation outranks it.
  Every replica would have to hold the entries until a majority has stored that the generation is no longer provisional.
- The first held index must be durable, and at least follow what any joiner has applied, since a joiner refuses a snapshot that ends before its records.

These change the join protocol and the write-ahead log's format, so they need a feature level.
