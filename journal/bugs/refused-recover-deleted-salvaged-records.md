# A refused `recover` deleted salvaged records

- **Found by:** a model's review of the code, and then reproduced on real processes.
- **Symptom:** `recover --accept-loss-after` was refused because a node was down. That node could have repaired the one damaged record, but the ten receipts after it were already deleted.
- **Cause:** The replica cut its salvaged records to the accepted position before it asked the peers or checked `--head`.
- **Fix:** It first runs every check of the recovery as if it had been cut, and then repeats the repair with the peers that have answered.
- **Test:** `TestRefusedRecoverKeepsTheRecordsAfterTheAcceptedPosition`.
- **Cost:** One more round of queries, and a second pass over the salvaged records before a deletion. To continue from the log of a peer instead, the damaged node must be named as lost.
- **Limit:** If a node fails between those checks and the freeze, the accepted loss has happened, and `recover` must run again.
