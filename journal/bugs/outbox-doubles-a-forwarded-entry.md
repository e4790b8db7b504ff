# An outbox doubles an entry that a follower has forwarded to two leaders

**Found by** a model-run check of [a wrong refusal](outbox-refuses-an-entry-that-a-recovery-kept.md), on real processes. 5366c9d2 has it too.

**Symptom.** `append` sent a line through a follower. The leader stored it and failed, and the follower forwarded it to the successor, whose receipt arrived after 0.4 s.
The other two disks were then lost, and `recover` kept the first leader's uncommitted copy. The repeated input appended the line again, in 3 of 3 runs. Without the first copy, it was in the log once.

**Cause.** The outbox keeps [a signature](outbox-doubled-unanswered-lines.md) only after an unanswered attempt. The client saw one attempt, and its answer. The kept copy has another chain hash than the receipt, so the entry counts as lost and is signed anew.

**Attempt.** Calling `markUnanswered` for every saved entry in `client/upload.go` removed the duplicate, also on real processes, and the tests of the outbox and of `append` passed.
It is not merged. The outbox would keep the salt of every saved event until it is pruned, which confirms a guess of an erased event, and about 200 bytes more for each entry. Every repeat of a lost entry would also submit its former bytes first, which no fault test has covered.

**Open.** An untried design: a replica whose `copyCount` is above 1 says so in its result, and the outbox keeps only those signatures.

**Test.** `TestOutboxSavesAnEntryOnceThatAFollowerHasForwardedToTwoLeaders` is the expected failure.
