# The migration of keys

An independent model-run test found these with real processes.

## A shard that is restored without its aliases (fixed)

**Symptom.** `nl` was restored from a backup from before `upgrade migrate`, and the registry kept its record of the migration. The operator's `erase --key` then exited with 0
and left an event under an unlisted spelling. `history` and `audit --key` omitted a hold. A conditional release in a port, by any writer, was saved although `nl` had a hold.
The backup manual tells operators to repeat their erasures at exactly that time.

**Cause.** Clients, and the node that resolves a port's condition, took the registry's record as proof of every shard's aliases. The replicas' gate admits operators and nodes.

**Fix.** A search for aliases sets `requires_aliases`, and a replica refuses it unless the shard has a marker up to the search's last position. That costs no further request.
The bound on the position matters: a search that began before a migration would otherwise succeed after it, with a range that lacks the aliases.
The first attempt refused with `not_ready`. The node's own client repeated that until the writer's deadline, so the writer saw only `timeout`. The replica's code is now final.
Test: `TestShardThatIsRestoredWithoutItsAliasesAnswersForNoSpelling`.

**Rejected.** Reading the marker in the client needs its record, which can be in an evicted segment. Every query of a GS1 identifier would then depend on the object store.

## Holds that the migration opens wrongly (open)

| Case | Cause | Expected failure |
|---|---|---|
| A hold in the country's shard, whose unlisted spelling is erased, and which a port has released. `get` of that port shows it again. 2 of 22 random histories had one. | The new hold follows the port's split. Omitting it would hide the hold from every other port. | `TestErasedHoldThatAPortHasReleasedStaysReleasedThere` |
| A forged hold reference from before the migration, for a hold whose own key has no remaining event. | Nothing distinguishes it from a true reference. | `TestForgedReferenceOfAnUnknownKeysHoldPutsNoShipmentOnHold` |

Both add a hold, which the command prints. Neither hides one.
