# Custody rows stayed in memory unless they were delivered

**Found by.** A model-run review of the documented limits.

**Symptom.** By reading: a view's memory grew with every key that never got `delivered`.

**Cause.** Only that type set an expiry.

**Fix.** A row without an open hold [expires after 1 to 30 days](../../docs/reference/custody.md#retention). Answers are
[completed from the history](../decisions/expired-rows.md).

**Test.** `custody.TestRowExpiresAfterRetentionUnlessHoldIsOpen`, `test/commands.TestRecreatedRowsKeepTheirContainersHoldsAndHolders`.

**Cost.** A new version of the view. On a shard older than a day, `get` and `holdings` need a majority and take longer.
