# `recover` continued on a node of e21c547 despite a peer's salvaged records

- **Found by:** an independent model-run review of 605d12b.
- **Symptom:** During an upgrade, `recover` exited with 0 without naming the damaged store, and positions from 42 on got second receipts.
- **Cause:** The command relied on the lagging node to refuse, but e21c547 knows no salvaged positions.
- **Fix:** A replica's status has its salvaged position. The command skips a node that omits the field and is behind that position of a peer, unless `--lost-node` names the peer.
- **Test:** `TestRecoverExcludesAnEarlierReleaseThatIsBehindSalvagedRecords`.
- **Cost:** The optional field `ShardStatus.salvaged_position`. The command and the damaged node must both be newer than e21c547.
