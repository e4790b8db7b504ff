# A refusal offered a short prefix and hid a longer peer

**Found by** an independent model-run test of the promises.

**Symptom.** `recover --dry-run` offered `--accept-loss-after nl/a=12` for a shard of 28,687 records. With that flag, `recover` refused, and named a node with 27,557. No record was lost.

**Cause.** The most recent log had a damaged record that no peer held. Its intact prefix ends before the first stub whose tombstone follows that record, which can be far earlier than a lagging peer's end.
`Decide` reported only the first refusal, the loss of applied records, and the comparison with the peers came later. The position 12 was reproduced on real processes with one erasure after the damaged record.

**Fix.** That refusal also names a peer that holds more, and the flags that keep or discard its records. The plan itself is unchanged: it does not take a peer's bodies in place of local stubs.

**Test.** `TestRecoverNamesAPeerWithMoreThanTheOfferedPrefix`.

**Cost.** None.
