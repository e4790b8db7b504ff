# `erase` names other shipments' events as copies

**Found by** an independent model-run test of custody answers.

**Symptom.** A terminal uploads 20 EPCIS events with one time and step, each for its own container. `erase --key` of one container
listed the other 19 in `remaining_copies`, with the commands that erase them. Those commands destroyed 19 unrelated events.

**Cause.** The hash that copies of one event share omitted the object lists and all business transactions, since narrowing changes those.
The scanner followed every adjacent entry with that hash.

**Fix.** `epcis.ParseSharedContent` also covers the business transactions, and the objects through the hash that each narrowed copy carries.
A copy of an event with an `eventID` carries no such hash, and writers reuse IDs. So an adjacent entry with an `eventID` counts only if
`MapEntries` can have split one event there, or if it repeats the entry's first payload.

**Tests.** `TestEraseNamesOnlyTheCopiesOfTheSameEvent` fails without the fix. `TestSharedContentIsEqualOnlyForCopiesOfOneEvent` and
`TestEachEntryOfAnEventMayContinueInTheNext` cover the two rules.

**Cost.** The planner hashes the object lists of each EPCIS event that it reads.

## Events with one `eventID` in one entry, or after a full one

The first fix left these as copies of each other. An event's first payload lists its keys, so `epcis.CopyGrouper` now gives a narrowed payload to the preceding event only if that lists it,
or if its first payload is missing or may be shortened. `TestEraseTellsApartTheEventsThatReuseAnEventID` fails without that. The planner keeps the listed keys of those payloads until it ends.

## Events that no payload lists

An event with one object has the same bytes as a narrowed copy. So two of them at the start of an entry equal the last entry of one large event, whose other entries need not be adjacent,
and one after a shortened event equals that event's last part. No stored member tells them apart; a hash in new copies would not help, since old copies lack it too. They counted as copies.

**Fix.** The grouper reports when it has no list that confirms a part. `erase` names those in `possible_copies`, and prints no command for them.

**Tests.** `TestEraseTellsApartSingleObjectEventsThatShareAnEntryAndAnEventID` was an expected failure. The case `shortened-first` of `TestEraseTellsApartTheEventsThatReuseAnEventID` expects the same keys, now all as possible copies. Both keep their exact former assertion as an expected failure.

**Cost.** The true parts of an event whose first payload is shortened or erased are possible copies too. A program that erases all copies must decide on those.
