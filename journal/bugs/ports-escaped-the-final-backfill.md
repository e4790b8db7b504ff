# Two kinds of port accepted unsigned keys at feature level 4

**Found by** an independent model-run test of [proved facts](unsigned-facts-have-no-proof.md). No release has it.

**Symptom.** `upgrade finalize` succeeded seconds before the final backfill of a port that was still importing. A port that was created while its country's shard awaited its backfill
accepted issuer keys, although its genesis has change 17.

**Cause.** A pending port reported no `backfill_pending`. A port takes over its predecessor's state, with or without the final backfill.

**Fix.** A pending port without change 17 reports `backfill_pending`, so `upgrade finalize` waits for it. At level 4, `shard create` waits for the backfill of the country's shard before it registers a port.

**Tests.** `TestUpgradeFinalizeWaitsForTheBackfillOfAPendingPort`, `TestPortIsNotCreatedBeforeTheFinalBackfillOfItsCountrysShard`.

**Cost.** `upgrade finalize` does not succeed until every port is open. Until the backfill, opening a port needs a majority of each shard.

**Not covered.** The command makes the second check, from the replicas' reports. Nodes admit such a port from a program that builds the registry entry itself.

The test that found the second case expected `shard create` to succeed or be refused at once. It now repeats the command after the other shard's recovery, and still requires a port without unsigned keys.
