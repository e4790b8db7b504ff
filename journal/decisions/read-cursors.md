# Resuming a read

After a restore, a position names another entry. A subscriber that resumed from a position kept entries that the log had lost, and never got those that replaced them.

A cursor adds the chain hash. The Consumer reads the cursor's own record again and compares it, which needs no majority. It also asks for a confirmed head first,
since it would otherwise wait for a position that a restored shard has not reached.

The proxy's existing subscribers send only `from`, so it remembers the last entry that it has delivered from each shard.

| Option | Result |
|---|---|
| A Consumer's `HeadFile` | It lags by up to 5 s, concurrent requests would share it, and after a restore it stops even a read from the start. |
| Sync a cursor before each batch | Adds a sync to each delivery. |
| Write it in place without a sync | Chosen. It survives a kill, but a power failure can lose its latest value. |

After a restore, the proxy cannot tell which history a bare position belongs to, so it refuses every one that it delivered from the lost history.

## A read whose cursor check fails

A bounded read went unrecorded if the last delivery could not be checked, so a resume from its position could continue another history.
`TestBoundedReadIsRecordedAfterAFailedCursorCheck` reproduced that.

| Option | Result |
|---|---|
| Refuse the read | Without a majority, a survivor that lags by one entry would serve no read. |
| End the read at the recorded position | Lower positions can be of another history too, if only a node with abandoned records answers. |
| Count its positions as abandoned | An ordinary outage would cause `chain_mismatch`. |
| Record it in a second file, with the same rules | Chosen. A resume checks both cursors, which costs a second check once that file exists. The read is refused if neither can be checked. |
