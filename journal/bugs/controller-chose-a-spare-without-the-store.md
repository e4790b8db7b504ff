# The controller waited for a spare without the object store

- **Symptom:** A dead node's replica moved to a spare without `object_store`, which refuses to copy a shard that has objects. The move stayed open, although another spare could take it.
- **Cause:** Statuses had neither of the two facts that decide that refusal, and the controller canceled a move only if its new node was dead.
- **Fix:** A node reports `lacks_object_store`, and a replica `has_objects`. Moves, drains and the controller choose another node, or refuse and name the setting.
  The controller cancels an open move to such a node, since a shard's first upload can follow the plan. The planner uses the same check, so it does not choose that node again.
- **Rejected:** A timeout on moves, which cannot distinguish a long copy from a refused one. Requiring the store for shards without objects, which such a spare can hold.
- **Tests:** `TestControllerAbandonsASpareWithoutTheObjectStore`, `TestMoveChoosesNoNodeWithoutTheObjectStoreOfTheShard`.
- **Not covered:** A spare of an earlier release, one whose `object_store` is set but wrong, and one whose disk fills during the copy. `rebalance` can plan a move to a node without the store, and then stops at the refusal.
