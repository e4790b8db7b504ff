# Recover ignored a peer's salvaged records

**Found by** independent model-run tests of backup and restore.

**Symptom.** A node had set aside records up to position 601. `recover --head` continued from a backup at 101 on another node, and position 102 got a second receipt.

**Cause.** A replica's report had only its applied position, which was 0.

**Fix.** An answer includes the salvaged position. If that is beyond the log, `recover` needs `--lost-node`.

**Test.** `TestRecoverNamesAPeerWithLaterSalvagedRecords`.

**Cost.** An optional field in the report, sent only to a node that asks for it. Nodes of e21c547 neither send nor check it.
