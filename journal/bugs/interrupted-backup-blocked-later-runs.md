# An interrupted backup blocked every run after a restore

**Found by** two independent model-run tests of the operator's tools, on 9733fbdfae7e.

**Symptom.** A disaster interrupted a run, and the country was restored from that directory. If the run had synced part of a shard, each later run exited with 5.
If it had started on a new port, which was then created again, each exited with 1. Erased payloads stayed in the directory either way.

**Cause.** A run compared the shard with all stored records, whereas a restore reads only those of the last complete run.

**Fix.** Only the last complete head can refuse a run. Records after it are deleted if a confirmed head does not extend them, and so is an incomplete copy of a
shard that the confirmed registry lacks or lists with another ID. No restore could read either. A complete copy of a lost shard stays, and gives `fork_detected`.

**Tests.** `TestRunDiscardsOnlyTheLostRecordsOfAnInterruptedRun`, `TestRunRemovesTheIncompleteCopyOfALostShard` and `TestRunKeepsTheCompleteCopyOfALostShard`.

**Cost.** A run that follows an interrupted one reads one more record.

**Not tested.** The interrupted records are still in the country's history, but a stub among them cites a tombstone that the country has lost.
