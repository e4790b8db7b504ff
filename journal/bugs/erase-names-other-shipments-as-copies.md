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

**Cost.** The planner hashes the object lists of each EPCIS event that it reads. Events with the same `eventID` and the same other members
still count as one within an entry, or across a full entry: no stored member tells them apart.
