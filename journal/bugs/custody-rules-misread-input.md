# Input that the custody rules cannot read is saved without a word

**Found by** an independent model-run test of custody answers, with variants of ordinary input.

**Symptom.** An `eventTime` with `+0100`, with a space, or without an offset counted as the log's time, so a late upload replaced the real holder. A quantity `"10"` unpacked
nothing. An aggregation without `action` packed nothing. A Digital Link with its serial number before the GTIN lost it, so one item's release lifted another's hold.

**Cause.** The rules take a member that they cannot read for absent, which a reducer must, and no writer checked those members. Only EPCIS documents were checked, in part.

**Fix.** The rules understand the unambiguous spellings of a time and a quantity. `epcis.CheckEvents` refuses the rest by name, in the Writer, outboxes, proposals, the proxy and
documents; the TypeScript client has the same check, and shared vectors keep them equal. It refuses only payloads that would hand over, pack or end a shipment, since the log takes any other.
Keys are normalized as before, because replicas admit keys by that function.

**Tests.** `TestCheckOfEventsMatchesTheSharedVectors`, `TestUnambiguousSpellingsGiveTheSameFacts`, `TestDocumentIsRefusedForWhatTheRulesWouldMisread`,
`TestEventThatTheCustodyRulesWouldMisreadIsNotSigned`, `TestProxyRefusesAnEventThatTheCustodyRulesWouldMisread`, `unreadable_members.txtar` and `payload.test.ts`.
`TestLotStaysInAContainerUntilAllOfItIsUnpacked` now stores its negative quantity directly, since a document with one is refused.
The documents of `bench` named a possessing party without an `eventTime`, which the view ignored. They now name an owning party, so the view does the same work.

**Cost.** The custody view is version 7, and stored events with those spellings now count as written. A writer parses each JSON payload that may have such a member.
Programs that sent ambiguous input get `invalid_argument`. Entries that an outbox had queued are still sent. No verdict changes.
