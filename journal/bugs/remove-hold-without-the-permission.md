# `erase --remove-hold` did not need the permission `hold`

**Confirmed by** an independent model-run test of that permission, before its release.

**Symptom.** Under the hold rule, a key with only `read,erase` removed an inspector's hold with `erase --key KEY --remove-hold all`.

**Fix.** Before it plans, `erase` asks a majority of each named shard for the key's grants. For each value of the flag, one must have `hold` and allow the type of that hold's release,
so an authority that is limited to `vet` cannot erase another's hold. A shard without the rule, `--dry-run` and `--prepare` are exempt: the root keys, which sign a prepared file, have the permission.
The listing ends at the first grants that suffice, so a broker cannot delay an operator's erasure by issuing grants to the operator's key.

**What remains.** The check guards against a mistake, not against the key's holder. A verdict depends on no row, so the replicas cannot tell which holds a tombstone removes,
and a tombstone's condition is chosen by its signer. A program can therefore still remove a hold with `erase` alone, which the README's limits state.

**Test.** `TestRemoveHoldNeedsThePermissionOnceTheRuleHasStarted`. The key without `read` in `erase_targets.txtar` now has `append,hold`; its assertions are unchanged.
