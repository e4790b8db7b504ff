# On a full disk, an unanswered event blocked a Writer's revocations

**Found by** an independent model-run test; [an earlier attempt](unanswered-event-blocks-revocations-on-a-full-disk.md) failed.

**Symptom.** Below `reserve_bytes`, after an event's attempt had gone unanswered, that Writer's revocations, rotations and erasures got `overloaded`.

**Cause.** The event's sequence number needs a filler. A replica admitted it only after it had seen the exempt entry behind it, which fits neither a window of one entry nor, with a new target, the session.

**Fix.** While an exempt entry waits, the Writer sends its leading fillers without the `continues` flag, and a replica admits those. No entry before them lacks a result, so none depends on that flag.
Abandoning the session instead would let a delayed copy of the event follow the revocation.

**Tests.** `TestWriterRevokesBelowTheReserveAfterUnansweredEvents`, `TestPipelineSendsAnExemptEntryAfterAFillerThatGetsOverloaded`.

**Changed test.** The fillers of `TestNodeBelowItsReserveSavesOnlyFillersThatPrecedeARevocation` now have the flag, as a Writer's do after a session's first entry.

**Cost.** Each session can also spend one filler of the reserve if its first entry needs one. [A grant's fillers without the flag are bounded](fillers-used-up-the-reserve.md).
