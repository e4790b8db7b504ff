# An outbox stored the repeat of an erased event

**Found by** an independent model-run check of the promises. 6ee425e9 does not have it.

**Symptom.** An event with an `id` or an idempotency key was saved and erased, and then repeated while the shard was unreachable. Its key and payload stayed in the outbox until the next upload.

**Cause.** `KeepRepeats` stored the events of a repeat whose receipt it could not check, in case a restore had lost them. Without the shard, an erased and a lost event look alike.

**Fix.** It keeps the events in memory, up to 64 MiB, and stores only the ID. A process that outlasts the outage still appends a lost entry. After a restart, `append` fails and its queue waits until the line is repeated or skipped.

**Test.** `TestOutboxStoresNoPayloadOfAnUnconfirmedRepeat`. Four tests of offline repeats in `internal/tools/ingest` expected a later run to append the line without its input. They now expect that run to fail, and the same order after the repeat.

**Cost.** After a restore, a line that was repeated offline needs one more repeat.

**Not fixable.** If a restore has lost a keyed request, it is repeated in an outage, and the proxy restarts before that ends, the request is not queued although its outcome was `unknown`. So it is beyond 64 MiB of repeats. A model's review found that the answer did not differ from that of a queued request; its message now says `not queued`, as does that of `append`
(`TestUnknownResultStatesThatARepeatIsNotQueued`, `TestPartialRepeatsStopBeforeALineThatWasRepeatedOffline`). The outcome has to stay `unknown`. The proxy also logs the loss, and a further repeat appends it.
Appending it would need its payload on disk, in a state that the proxy cannot tell from the one with the erased event. `TestLostRepeatIsUploadedAfterARestart` is the expected failure.

**Why encryption does not help.** Take an event that is saved, erased and repeated offline, after which the process ends. No message has reached the outbox, so its files equal those of a run in which a restore has lost the event instead.
Suppose that some design appended the lost event from those files. Anyone with the files and a backup from before the event, which no erasure changes, could then restore that backup and so read the erased payload.
A key that the shard keeps is gone with the restore. One that the device keeps, or that derives from its signing key, is there in both runs. So a design either keeps erased content or needs a further repeat.

**What is lost.** Nothing that the outbox has confirmed since the restore. The first receipt was lost by the restore, with the operator's consent. The repeat gets `unknown` and is told to repeat, and that appends it once.
