# The spelling of a list's element makes another event (open in part)

**Found by** an independent model-run test of the clients, on real processes. The case of `null` is what remains of [an earlier bug](empty-member-hides-a-declaration.md).

**Symptom.** An event has no `eventID`. Its repeat or declaration has a quantity as `"5"` in place of `5`, a further `"uom":null`, or a Digital Link with a path before its GS1 key. An unpacking then counts twice, so a lot loses its container's hold, or the declaration withdraws nothing.
A declaration also misses if it lists an object twice, or has a string in place of a list of one object, which only `append --format epcis` refuses.

**Cause.** The identity covers those spellings.

**Fix, for the path before the key of a parent, place or party.** The view computes those parts of the identity, and now omits that path like the host. `TestRepeatWithAPathBeforeTheKeyOfItsParentCountsOnce` fails without it. It is part of custody version 8.
A link in any other member keeps its path, since an extension's URL may only look like a Digital Link.

**Still open** in the lists of objects and quantities, and in business transactions that are the event's keys (`TestDeclarationThatRespellsAQuantityWithdrawsItsEvent`, `TestRepeatWithAPathBeforeTheKeyOfAChildCountsOnce`).
A narrowed copy has only a hash of the other elements, which its writer computed.

**Tried: a canonical quantity in that hash**, without null members. Both cases of the first test then passed. But the exact declaration of a stored copy with such a spelling no longer withdrew it (`TestExactDeclarationWithdrawsAStoredCopyWithARespelledQuantity`),
and its repeated import would count again. That harms every writer that always uses this spelling, to help those that mix two. It was undone.

| Other option | Why not |
|---|---|
| Writers refuse those spellings | A writer that then switches its spelling and repeats a stored event causes exactly this bug. |
| A second, canonical hash in new copies | A fact has one exact digest. With the canonical one, a repeat of a stored copy counts again; with the old one, nothing changes. |

**No fix is possible for stored copies.** A declaration that respells another element, and one of an event with another quantity there, both differ from the copy only in that hash. The first must withdraw it, and the second must not.
