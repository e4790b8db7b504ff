# On a full disk, a refused revocation blocked the valid ones behind it

**Found by** an independent model-run test of the core.

**Symptom.** Below `reserve_bytes`, one `AppendEntries` revoked a broker, its scanner and a stolen key. The second entry got `invalid_target`, as it should. The third was not saved, and the stolen key still read.

**Cause.** The Writer fills a refused sequence number with an entry without events. `refuseWithoutSpace` refused that filler like any event.

**Fix.** A replica below its reserve remembers each session's highest sequence number of a revocation, rotation or tombstone, and admits the fillers before it.
Admitting every filler would spend the reserve on events that time out. Looking only within one request would not suffice, since `overloaded` can shrink a Writer's window to one entry.

**Test.** `TestNodeBelowItsReserveSavesOnlyFillersThatPrecedeARevocation` in `internal/server/node`.

**Cost.** Those fillers use the reserve. Each replica keeps up to 1,024 sessions, in memory only, and still refuses a lone filler if it has not seen the entry behind it. So [an unanswered event still blocked a Writer](unanswered-event-blocks-revocations-on-a-full-disk.md).
