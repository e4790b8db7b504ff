# An erasure of several shards lifted a hold that one of them got after the plan

**Found by** an independent model-run test of holds, on real processes. 5366c9d2 has it.

**Symptom.** A container had only a scan in a port, which also had a pallet's copy of their packing. During `erase 'nl/*'` of 150,000 keys, the container got a hold in `nl`.
The command exited with 0, and the pallet had lost the hold. `submit` also saved the port's tombstone, and exited with 3 only for the one in `nl`.

**Cause.** A key whose own events show no packing or hold was looked up again only in the shards that the command did not name. Only the plan read it in the other named shards.

**Fix.** `listMergedShards` includes the named shards. On real processes, the same case refuses the container's tombstone, and the pallet keeps its hold.

**Cost.** Every plain key is read in every shard before and after its tombstone. `erase 'nl/*'` of 30,000 GS1 keys beside 10 empty ports took 28 s and 13 s of CPU, against 17 s and 8.6 s (two runs each, on a loaded machine).
Reading only the records that the other named shards have got since the plan would cost less, and was not tried.

**Test.** `TestErasureOfAllShardsKeepsAHoldThatIsOpenedAfterItsPlan`.

**Open.** A second independent model-run test confirmed the fix, and found these:

- With no port at the time of the plan, no plain key is checked again. A hold in a first port that opens meanwhile is lifted without a report, as before the fix. `TestErasureKeepsAHoldThatIsOpenedInAFirstPortAfterItsPlan` is the expected failure. No fix was tried.
- The fix added three refusals, which are kept because a silently lifted hold is worse. After a port has failed, `findChangedHolds` repeats its error for every later tombstone: 9 or 10 of 30 were refused.
  `submit` of a key whose events are all erased reads the whole shard, and so needs the object store. With 20 ports, `submit` of a key with 200 events a second failed 2 of 2 times, where it had passed. None has a test.
- 40,000 keys beside 20 ports took 7.8 s instead of 1.9 s (one run each).
- In one run, `submit` reported the removal of the container's hold, which only its content had lost.
