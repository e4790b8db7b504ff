# A resumed audit printed part of a trail

**Found by** an independent model-run review of the code.

**Symptom.** A second `audit --key --progress-file` reported the whole log, but printed only the new events.

**Cause.** The progress file kept the counts and not the matches.

**Fix.** With a filter, an audit resumes at the range of the first match. Saving the matches instead would put content into a file that
erasure does not reach.

**Test.** `TestResumedAuditListsTheCompleteTrail`.

**Cost.** Such a rerun verifies everything from that range on. The progress file has a new optional member; without it, a filtered
audit starts again.
