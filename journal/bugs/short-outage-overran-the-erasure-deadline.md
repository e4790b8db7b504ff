# A short outage of the store overran the erasure deadline

**Found by** a model-run reading of [the schedule](../decisions/object-rewrites.md).

**Symptom.** With a deadline of an hour, a store that refused uploads for the last 8 minutes kept erased content past the deadline, although it had worked for the other 52.

**Cause.** To save rewrites, the schedule kept only an eighth of the deadline as its margin.

**Fix.** Rewrites finish within the first half of the deadline. A follower still starts a sixteenth of the deadline, and at least 30 s, after the leader.
An outage must now last from that point to the deadline, or half an hour by default. Nothing can delete from a store that is down, so such an outage remains a fault that `object_erasure_overdue` names.

**Test.** `TestErasureMeetsItsDeadlineAlthoughUploadsFailDuringItsLastMinutes`. The tests of the schedule expect the new times, with the same tolerances.

**Cost.** Under steady erasure, an object is rewritten every 30 minutes instead of every 52.5: 1.75 times the uploads.
