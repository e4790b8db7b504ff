# An erasure of several shards lifted a hold that one of them got after the plan

**Found by** an independent model-run test of holds, on real processes. 5366c9d2 has it.

**Symptom.** A container had only a scan in a port, which also had a pallet's copy of their packing. During `erase 'nl/*'` of 150,000 keys, the container got a hold in `nl`.
The command exited with 0, and the pallet had lost the hold. `submit` also saved the port's tombstone, and exited with 3 only for the one in `nl`.

**Cause.** A key whose own events show no packing or hold was looked up again only in the shards that the command did not name. Only the plan read it in the other named shards.

**Fix.** `listMergedShards` includes the named shards. On real processes, the same case refuses the container's tombstone, and the pallet keeps its hold.

**Cost.** Every plain key is read in every shard before and after its tombstone. `erase 'nl/*'` of 30,000 GS1 keys beside 10 empty ports took 28 s and 13 s of CPU, against 17 s and 8.6 s (two runs each, on a loaded machine).
Reading only the records that the other named shards have got since the plan would cost less, and was not tried.

**Test.** `TestErasureOfAllShardsKeepsAHoldThatIsOpenedAfterItsPlan`.
