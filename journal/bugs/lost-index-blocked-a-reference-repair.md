# A lost index blocks the repair of a reference and of the next record

- **Found by:** an independent model-run review of [an earlier fix](damaged-reference-blocked-index.md).
- **Symptom:** With those three faults on one disk, the replica stays damaged and cannot compact, although its peers are healthy. `status` reports it.
- **Cause:** The next record or the index identifies the segment's object. The repair of each needs that object, and no peer is asked for its chain hash.
- **Attempt:** Adopting the segment's only object let the test's repair succeed. It was dropped: nothing ties that object to this log, so the index could be rebuilt from a history that a recovery gave up. A fix must take the chain hash from a peer and verify it against a later intact record.
- **Later:** [The fix](lost-reference-and-next-record.md).
