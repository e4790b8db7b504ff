# A lost shard still blocked wipes below `reserve_bytes`

- **Found by:** an independent model-run review of 7fccb55.
- **Symptom:** On a low disk, a lost shard of one event made `compact` time out, and the write-ahead log grew.
- **Cause:** The copy of an unopened group required space above the reserve, although erasures may use the reserve.
- **Fix:** It needs only to fit in half of the free space.
- **Test:** `TestCopyOfAnUnopenedGroupContinuesInTheReserve`, which replaces a test that required the wait.
- **Cost:** None.
