# Clients reported entries as saved that the log lacked

**Found by.** An independent model-run test of the clients.

**Symptom.** A faulty follower had 20 events reported as saved, of which at most one was in the log. An outbox reported `saved` in a cluster that had
been created again.

**Cause.** A receipt was unsigned, and an outbox never compared its stored receipts with the current chain.

**Fix.** A receipt is [proved into a majority-signed head](../decisions/receipts.md). An outbox checks its latest one before and during each upload.

**Test.** `client.TestOneFaultyReplicaCannotMakeAnEntryCountAsSaved`, `client.TestOutboxWithdrawsExactlyTheReceiptsThatARestoreLost`,
`test/commands/testdata/script/receipts.txtar`.

**Cost.** One more round trip: the ack p50 at 100 events/s rose from about 5 to 6.3 ms. Writers used about 5.6 cores instead of 3.8 at 40,000
events/s.
