# `recover` replaced a receipt with an uncommitted entry

- **Found by:** an independent model-run review of 78b2f77, which caused it for a short log. A second review found it for a log that ends after the salvaged records.
- **Symptom:** A former leader held the last copy, with damaged state files, a damaged row, and a write-ahead log that had lost the batch which overwrote an uncommitted entry. `recover` offered 4 of 24 intact records, and put that entry at position 4.
- **Cause:** Any contradiction between the salvaged records and the Raft log marked the former as an abandoned history. A longer log was not compared at all.
- **Fix:** Only a contradiction with applied records does. Otherwise `recover` offers the salvaged records, names the contradiction, and needs `--accept-loss-after`.
- **Test:** `TestRecoverPrefersStoredRecordsToAContradictingUnappliedEntry` and `TestRecoverPrefersStoredRecordsToAContradictingLogOfEqualLength`.
- **Cost:** `recover` verifies the salvaged records also if the log is longer. If they cannot be read, such a log is used as before.
- **Replaced:** A damaged first contradicting record hid the contradiction. An unapplied entry now needs a link: [One decision for each recovery](../decisions/recovery-decision.md).
