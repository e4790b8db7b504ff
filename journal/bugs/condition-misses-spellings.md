# A conditional release lifted a hold under another spelling

- **Found by:** a model-run review of GS1 spellings.
- **Symptom:** A library stored a hold under an EPC URN. A release of the Digital Link on the condition that it had no event was saved, and lifted the hold.
- **Cause:** A condition compared the hash of one key, while the custody view merges all spellings of an identifier.
- **Fix:** The admitting replica also looks up the Digital Link and every URN, and puts their hashes into the proposal, so that each replica also counts the events since the lookup.
  Normalizing keys in the libraries would have hidden events from programs that read the key that they wrote, and would have missed stored events.
- **Tests:** `TestConditionSeesAHoldThatIsStoredUnderAnotherSpelling`, `TestReleaseIsNeverSavedAfterAConcurrentHoldUnderAnotherSpelling`,
  `TestConditionOfPortCoversOtherSpellingsInBothShards`, `TestSpellingHashesAreProposedOnlyAfterEveryReplicaSupportsThem`.
- **Cost:** A condition on a GS1 identifier looks up as many as 9 hashes, and adds up to 128 bytes to its proposal. The ping and the membership have one more flag.
  The write-ahead log has version 3, so there is no downgrade: an earlier program would save the refused entries when it replays them.
