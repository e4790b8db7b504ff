# Keys are canonical when they are signed

## Problem

The log indexes hashes of a key's bytes, and the libraries stored keys as given. Each reader had to find all spellings of an identifier, and hosts and queries cannot be enumerated.
A missed spelling split a shipment, hid a hold or let a condition pass. A container's number and its BIC URN were not related at all.

## Options

| Option | Result |
|---|---|
| List more spellings in readers | [Undone twice](../bugs/capitalized-scheme.md). |
| A normalized hash in each event | It would survive erasure, but needs another entry format and helps no stored event. |
| A verdict | Impossible: a stub has no key. |
| Normalize in writers, and refuse at admission | Chosen. The read path for stored spellings stays. |

The container's canonical key is its plain number. With the URN, every program that follows the README would have read its custom views under the wrong key.
A number with a wrong check digit stays apart from its URN, like a GS1 identifier with one.

Admission checks the sequence number first, so an entry that was saved at level 1 still gets its receipt. An outbox with a signed entry under another spelling
takes its sequence number with a filler before it signs again, since a replica with an older registry could admit a delayed copy.

TypeScript has its own parser, because its `URL` resolves dot segments and Go's does not. Of 300,000 mutations of the shared vectors, 60 first gave different keys, all through IPv6 hosts. None does now.

## Events from before level 2

| Case | State |
|---|---|
| An expired row beside a second unlisted spelling | Fixed: the view always searches. That [costs a read of those events](../bugs/other-hosts-digital-link.md), whose number can no longer grow. |
| A hold whose events are all erased singly | Open: the stubs keep only a hash of the spelling, though [postings could find most](../reviews/custody.md). `TestEventsUnderAnotherHostsDigitalLink` is expected to fail. |
| An index without the spelling's postings | Fixed later by [a pass over all history](stored-spellings.md), evicted segments included. |
| Keys that were stored in capitals | They join that case. Without that pass, a condition missed them, and so did `holdings` once their row had expired. |
| An erased and evicted event while the store is down | Open; it costs availability. `TestHoldsResolveWhileTheStoreIsDown` is expected to fail. |

## Tests

`TestOnlyCanonicalKeysAreAdmittedAfterTheUpgrade` fails without the admission check, and `TestOutboxSignsEntriesWithNoncanonicalKeysAgain` without the filler.
The former replaces the last case of `TestConditionCoversSpellingsThatFollowItsLookup`, whose event no proposal can contain at level 2.
The tests of stored spellings now run at level 1 and use `AppendVerbatim`. TypeScript's test of a history with a foreign key joins two proofs, since it can no longer store two spellings.
