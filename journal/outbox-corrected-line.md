# Correcting a refused line appended the later lines again

**Found by** an independent model-run test of the clients.

**Symptom.** Line 2 of 100 was refused for its type. After its correction, 98 events were in the log twice.

**Cause.** An ID hashes all earlier lines, the refused one too.

**Fix.** The outbox keeps the running hash of each refused line. `append` also looks for the next line under that hash, so the refused one may be replaced or deleted. IDs by content alone were rejected: they would merge equal lines of unrelated inputs. An independent model-run review found two gaps, now closed: a mistyped line that is still queued, and one that 85b67b10b040 refused, whose hash is computed from its events.

**Test.** `test/commands/testdata/script/outbox.txtar`.

**Cost.** About 80 bytes for each refused line, which are never pruned. An earlier run's queue is uploaded before the first new line is stored, if the cluster answers.

**Open.** Correcting a queued line that no upload has reached still queues the later lines again (`TestLinesAfterCorrectionsOfQueuedOnesAreRecognized`).
Commit d691264 treated every replaced line of the queue as refused. A second review showed that it lost the second of two equal releases and reordered hand-overs, so it was reverted.
