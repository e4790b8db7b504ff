# A port's reads answered a minimum position that neither shard had reached

- **Found by:** an independent model-run review of 6e45db3, which caused it.
- **Symptom:** With heads of 101 and 51, `get`, `history` and `holdings` answered `--min-position 140`.
- **Cause:** Any position up to the sum of both heads counted as that of a failed condition.
- **Fix:** Only one up to the sum of the key's last positions does, and none for `holdings`.
- **Test:** `TestMinPositionBeyondBothHeadsAndTheKeysSumIsNotAnswered`.
- **Cost:** Position lists of both shards, for a position beyond both heads.
