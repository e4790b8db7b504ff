# An outbox forgot lines that were still in its input

**Found by** an independent model-run test of the clients.

**Symptom.** A growing file had its first lines appended again after 30 days. One run with a clock 400 days ahead did the same at once.

**Cause.** Each run began by pruning, by the device's clock and the time of the first receipt.

**Fix.** `Enqueue` renews an ID, `append` prunes after its input, and `PruneUnused` needs both the device's clock and the latest receipt's log time to have passed the retention. The proxy uses it too.

**Test.** `client.TestOutboxForgetsOnlyIDsThatAreUnusedByBothClocks`.

**Cost.** IDs stay a day longer, and a repeated input rewrites its records once a day. The file has one more key.

## The start of a long-lived input

**Found by** an independent model-run test of the clients.

**Symptom.** `append` read a pipe for 35 days. After a run with another input, a restart of the pipe appended its oldest lines again.

**Cause.** A line counted as used only when it was read, not while its input stayed open.

**Fix.** A run records its start and its latest activity, to the hour. Pruning keeps everything since that start for 30 days after the activity.

**Test.** `TestOutboxKeepsTheStartOfARunAsLongAsItsEnd`.

**Cost.** One sync an hour.
