# A node that withheld its registry ignored the allowlist

- **Found by:** an independent model-run test of the withheld registry.
- **Symptom:** After a recovery and `network set`, the lost node restarted, followed a data shard, and served a new record to an address outside the allowlist.
- **Cause:** Its replicas authorized readers by the allowlist of the abandoned copy.
- **Fix:** While the copy is withheld, the replicas answer a reader with `not_ready`. Replication and `recover` are unchanged.
- **Test:** `TestNodeThatWithholdsItsRegistryServesNoRecordOutsideTheAllowlist`.
- **Cost:** Readers have one replica fewer. With a second of three replicas down, `grant`, `revoke --public-key`, `history`, `prove --key` and `audit` fail, because they need answers from a majority; in cabd097 they pass. An independent model-run test of this fix showed that. Appends, `read` and `revoke --grant` still work. `grants` and `erase` do after a delay, the latter without counting the events.
- **Still open, without a test:** That node judges a caller with a node key by the abandoned allowlist, because a recovery may need its records. A node that reports only `registry_fork` judges every caller by it.
