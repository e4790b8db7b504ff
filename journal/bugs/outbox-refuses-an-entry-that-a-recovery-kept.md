# An outbox reports an entry as refused that a recovery has kept

**Found by** an independent model-run test of the promises, and repeated on real processes.

**Symptom.** A leader failed with uncommitted entries, and its successor saved them. The other two disks were then lost, and `recover` kept the first leader's copies. `GetResult` reported 287 entries of the log as `refused`, "restored without it". Their repeat got the new receipts, and appended nothing. Without such copies, no refused entry was in the log.

**Cause.** The copy has another timestamp or position, and so another chain hash. `withdrawLostReceipts` takes a lost receipt for a lost entry. Only a repeat has the events with which to rebuild and submit the former signature.

**Open.** No fix was tried. The outbox could report `Unknown` for an entry with a former signature, but its callers recognize a lost entry by `chain_mismatch`. [Some such entries have no former signature](outbox-doubles-a-forwarded-entry.md).

**Test.** `TestOutboxRefusesNoEntryThatARecoveryKeepsUnderAnotherChainHash` is the expected failure.

**Writers too, seen once.** In a recorded campaign on e0ad1c19823f, entries that a Writer had reported as refused were in the log after a recovery with `--lost-node`. The reported positions were among the survivor's uncommitted ones, and the Writer's grant had ended under load.
The likely cause is that the cut-off leader held the entries, and its successor refused their resend. The recovery then abandoned the history with that refusal. This was not reproduced, has no test, and no fix was tried.
