# A replica of four could forget a head that it signed

**Found by.** A model-run comparison of the README with the guarantees. No fork was produced on real processes.

**Symptom.** Four replicas should prevent a fork by one malicious node. In the simulation, a follower that lost power just after
signing a head no longer knew that its entries were committed, so a malicious leader could have replaced them.

**Cause.** A replica applied and signed entries before its write-ahead log held them, or the commit index that covers them.

**Fix.** In sets of 4 and 6, where two majorities share an honest replica, an entry is applied only once a durable record says
that it is committed. No leader's message makes a replica give up its log before those entries are stored.

**Tests.** `TestReplicaOfFourForgetsNoHeadThatItSigned`. `TestOneStalledDiskOfFourStopsNoReceipt` covers the new wait.

**Cost.** With 4 or 6 replicas, a receipt waits for a second sync, and a leader's stalled disk delays receipts until it hands
over, after 1 s. Other sizes are unaffected.
