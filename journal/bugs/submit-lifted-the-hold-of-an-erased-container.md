# `submit` lifted the hold of a container whose events were erased

**Found by** an independent model-run test of erasures, on real processes. 5366c9d2 has it.

**Symptom.** A container had a hold in `nl`. In the port it had only erased events, and a pallet's copy of a packing. `submit` of its erasure in the port exited with 0, and the pallet lost the hold. `PlanErasure` accepted it too.

**Cause.** A proposal has only key hashes, which differ between shards, and no event named the key. So the check could not look it up in `nl`, and skipped it.

**Fix.** If the row has contents, their packings name the key. The check scans the shard since the key's last erasure for a container with that hash (`findParents`).
Keys in the proposal file were rejected: that is a new format, and puts the erased identifier in one more file.

**Test.** `TestProposalIsRefusedForTheHoldOfAContainerWhoseEventsAreErased`.

**Cost.** That scan, for a key whose events are all erased, if a covered shard is not named.
