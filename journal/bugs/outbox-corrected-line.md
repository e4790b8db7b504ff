# Correcting a refused line appended the later lines again

**Found by** an independent model-run test of the clients.

**Symptom.** Line 2 of 100 was refused for its type. After its correction, 98 events were in the log twice.

**Cause.** An ID hashes all earlier lines, the refused one too.

**Fix.** The outbox keeps the running hash of each refused line. `append` also looks for the next line under that hash, so the refused one may be replaced or deleted. IDs by content alone were rejected: they would merge equal lines of unrelated inputs. An independent model-run review found two gaps, now closed: a mistyped line that is still queued, and one that 85b67b10b040 refused, whose hash is computed from its events.

**Test.** `test/commands/testdata/script/outbox.txtar`.

**Cost.** About 80 bytes for each refused line, which are never pruned. An earlier run's queue is uploaded before the first new line is stored, if the cluster answers.

## A corrected line that no upload had reached

**Found by** an independent model-run review of the fix above.

**Symptom.** Offline, `a x d` was queued and corrected to `a b d`. `d` was saved twice.

**Cause.** Nothing had refused `x`, so `d` got a new ID. The same bytes can also be two inputs, such as two holds that are each followed by an equal release.
Commit d691264 took them for a correction, lost the second release, and was reverted. No rule can tell the two cases apart.

**Fix.** Before its first upload, `append` stores a fingerprint of each queued event. It stops with exit code 2 at a new line that repeats one of
another input, also after that one's upload, and names the ways out. That covers a changed first line, inserted and deleted lines, and `--atomic`.

**Test.** `test/commands/testdata/script/outbox_correction.txtar`.

**Cost.** About 100 bytes for each entry that a run leaves queued, until it is pruned. A distinct event that equals such an entry's needs distinct content or another outbox.

## Other corrections

**Found by** an independent model-run test of the clients.

**Symptom.** The later lines were saved twice after a refused line was split in two, or deleted and then added again. The same followed a change of a saved line, and the growth of an input with `--atomic`.

**Cause.** The IDs tolerate only the deletion of a refused line, or its replacement by one line.

**Fix.** Every entry keeps its fingerprints. `append` also stops at a new line that repeats an event of an input with the same first line, or the next event after a refused first line.
Recognizing such lines instead could lose an equal event of another input.

**Test.** The same script.

**Cost.** About 200 bytes for each entry: the file of 100,000 lines grew from 34 to 55 MB. Entries that an earlier version saved have no fingerprint.

## A second correction after that of a first line

**Found by** an independent model-run review of the fix above.

**Symptom.** `x b c d` was corrected to `a b c d`, and then to `a e c d`. `c` and `d` were saved twice.

**Cause.** The later lines kept their IDs under the first line `x`, and nothing connected those with `a`.

**Fix.** An input's first entry records the other inputs with which it has shared an event, and later runs check new lines against those too.
Repeating an input also stores the fingerprints that an earlier version did not.

**Tests.** The same script, and `TestEnqueueAddsMissingFingerprintOfSavedEntry`.

**Cost.** One sync for each such pair of inputs.
