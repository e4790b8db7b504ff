# An event has an exact and a loose identity

## Problem

One 64-bit fingerprint decided both whether a declaration names an event and whether a correction differs from it. Each member that it ignored withdrew some corrections,
and each that it covered defeated some declarations. It was also a sum, with `objectsHash` from the payload as a term, so a writer could give any event any fingerprint.

## Decision

Both identities are SHA-256 of a sorted encoding, cut to 128 bits. A row drops a declaration's exact matches, and remembers that there was one.
Loose matches stay in the row, because a later event or another shard can make them ambiguous. One pure function, `applyLooseMatches`, judges them for each answer, in any order of delivery.
An ambiguous packing or unpacking is bounded like an erased one: the holder is known only if both extremes agree, and all possible containers' holds show.

A narrowed copy cannot prove the objects that it omits, so `objectsHash` stays a claim. As an input of the digest, it can no longer cancel a difference in time, holder, packing or any other member.

| Alternative | Why not |
|---|---|
| A new strong hash in place of `objectsHash` | A repeated import would differ from the stored copy, and [revive a withdrawn event](../bugs/transaction-correction-ignored.md). The old value stays, and a second field covers only what it omits. |
| That field only where it is not empty | A new copy would look like a stored one, and a correction that adds a lot would make the holder unknown. The separator is always written. |
| Ignore transactions in every loose match | A declaration would withdraw its correction wherever the original is absent. Two known lists must be equal. |

## Stored copies that equal their correction

Copies that earlier releases narrowed can be byte for byte equal for an event and its correction, and the declaration withdrew both. A row now keeps the second delivery as another event,
which counts only as uncertain, and only once a declaration matches. As an ordinary fact it needs no change to the indexes.

The entry's first event has the whole list, but a row must not depend on another key's payload, whose erasure rebuilds only that key. A reader of histories could use it and name the holder; that was not built.
The price is an unknown holder where a withdrawn event really was imported twice. A single delivery stays withdrawn, like any unique loose match.

The case "stored declaration and a repeat" now expects an unknown holder for the narrowed copy: "stored lot, then none" gives that key the same kind of copies, and there the last is a correction.

## Cost

The first encoding made `ParseFacts` slower: 5.5 to 7.4 µs against 4.1 to 4.6. With a pooled buffer and fewer hashes it takes 4.7 to 6.8 against 4.4 to 6.7 (three alternating runs on a loaded machine).
An event without a custody fact is no longer hashed. A fact takes 62 bytes in place of 35, or 29 without an `eventTime`.

## Tests

`TestDeclarationWithdrawsExactOrUniqueMatches` checks answers, and version 4 fails 11 of its 15 cases. It replaces the expected failures `TestCorrectionOfAnObjectsLotChangesTheFingerprint`,
`TestOrderOfPossessingPartiesChangesNoFingerprint`, `TestCorrectionOfBusinessTransactionsChangesEachCopysFingerprint` and `TestOrderOfBusinessTransactionsChangesNoCopysFingerprint`.
It also replaces `TestCorrectionThatItsDeclarationWouldWithdrawIsRefused`, since such documents are now accepted.
`TestEventIDDistinguishesHandOversOfAnUnknownType` became a case of `TestOtherMembersDistinguishOnlyEPCISHandOvers`.
The property tests' model has loose variants, but no ambiguous packings; `TestUncertainPackingsKeepHoldsAndHideHolders` covers those.
