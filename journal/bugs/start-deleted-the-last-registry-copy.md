# A start deleted the last copy of the registry (partly open)

**Found by** an independent model-run test of recoveries.

**Symptom.** The registry's disks were lost, and the only node with a later copy had one damaged byte in it. Its start deleted the copy. `recover` from a backup exited with 0, and gave up a port on that node without naming it.

**Cause.** A damaged copy was treated as a cache. Only the object store's shards were compared with the recovered registry.

**Fix.** The node moves a damaged copy to the quarantine. A recovery of the registry from heads refuses while an answering node stores a shard that it does not list, until its position is named.

**Test.** `TestRecoverNamesAStoredPortThatOnlyADamagedRegistryCopyLists`.

**Still open**, for lack of time. `recover` does not read the intact records of that copy; the end of the test is expected to fail. So it cannot use a replica whose move only that copy has (`TestRecoverUsesAReplicaWhoseMoveOnlyADamagedRegistryCopyLists`),
and a registry that resumes on a node to which it had moved gets no head, because the empty peers fetch only from the genesis's nodes (`TestRegistryResumesFromAMovedReplicaWhoseCopyIsDamaged`).

**Cost.** One directory in the quarantine for each damaged copy.
