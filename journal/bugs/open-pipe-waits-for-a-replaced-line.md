# An input without an end waits for a replaced line

**Found by** an independent model-run test of [the marking of replaced lines](streamed-repeat-passed-a-lost-line.md).

**Symptom.** A feed that never ends had a corrected line. After a restore, its repeat saved only the lines before the correction. A pipe that pauses before its end also stops there, and its second run saves all.

**Cause.** `markReplacedEntries` needs the input's end, since any further line may repeat the omitted one. After a pause, no upload follows it.

**Open.** Marking the line earlier let later lines pass a lost one, which is worse. No other fix was tried. `--skip-lost` releases the queue.

**Test.** `TestQueueDoesNotWaitForALineThatAnUnfinishedInputHasReplaced` is the expected failure.
