# An outbox reported a line in the country's shard as refused

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A restore lost a port, which was created again. A line that was saved in `nl` before the port opened was then `refused`, and the advice to use another directory doubled it.
- **Cause:** The mismatch of the port's ID applied to every saved record.
- **Fix:** It no longer applies to the records of the country's shard. `append` reports them as `unknown` with their positions, and the advice excludes them. The outbox still uploads nothing to a shard with another ID.
  A model-run review showed that the first version did not check those receipts, so a lost one counted as saved.
- **Tests:** `TestOutboxOfARecreatedPortChecksItsCountryReceipts`, `TestRecreatedPortRefusesNoEntryThatTheCountryShardHas`.
- **Cost:** None.
