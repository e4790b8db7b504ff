# Without a leader, `status` preferred a withheld registry

- **Found by:** an independent model-run test of the withheld registry.
- **Symptom:** One node withheld its copy and a second was killed. `status` said that the only running holder of the current registry counted as no copy.
- **Cause:** Without a leader, the longest replica was the reference for the others.
- **Fix:** The registry's replica on a node that reports `registry_withheld` is the reference only if no other has a record.
- **Test:** `TestStatusWithoutALeaderDoesNotReportAWithheldRegistrysPosition`.
- **Cost:** None. For a data shard without a leader the longest replica is still the reference, since that node may hold its valid history.
