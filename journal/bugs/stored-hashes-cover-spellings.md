# The spelling of a list's element makes another event (open in part)

**Found by** an independent model-run test of the clients, on real processes. The case of `null` is what remains of [an earlier bug](empty-member-hides-a-declaration.md).

**Symptom.** An event has no `eventID`. Its repeat or declaration has a quantity as `"5"` in place of `5`, a further `"uom":null`, or a Digital Link with a path before its GS1 key. An unpacking then counts twice, so a lot loses its container's hold, or the declaration withdraws nothing.
A declaration also misses if it lists an object twice, or has a string in place of a list of one object, which only `append --format epcis` refuses.

**Cause.** The identity covers those spellings.

**Fix, for the path before the key of a parent, place or party.** The view computes those parts of the identity, and now omits that path, [except from the exact digest](upgrade-withdrew-a-stored-correction.md). `TestRepeatWithAPathBeforeTheKeyOfItsParentCountsOnce` fails without it. It is part of custody version 8.
A link in any other member keeps its path, since an extension's URL may only look like a Digital Link.

**Fix, for an event whose only object is a quantity**, besides a parent. Each copy that lists it has all that the stored hash covers, so the view computes the hash of the quantity as a number, without empty members, for the loose and canonical digests.
No payload changes. `TestRespelledQuantityOfTheOnlyObjectIsTheSameEvent` fails without it. It costs a hash of one element for each hand-over or packing with quantities.

**Still open** for the quantities of an event with several objects, for the other spellings in lists of objects, and in business transactions that are the event's keys (`TestDeclarationThatRespellsAQuantityWithdrawsItsEvent`, `TestRepeatWithAPathBeforeTheKeyOfAChildCountsOnce`).
A narrowed copy has only a hash of the other elements, which its writer computed.

**Tried: a canonical quantity in that hash**, without null members. Both cases of the first test then passed. But the exact declaration of a stored copy with such a spelling no longer withdrew it (`TestExactDeclarationWithdrawsAStoredCopyWithARespelledQuantity`),
and its repeated import would count again. That harms every writer that always uses this spelling, to help those that mix two. It was undone.

**Tried: a canonical hash beside the spelled one**, as a further member of new copies, with the spelled hash in the exact digest and the canonical one in the loose digest. Both cases of the first test passed, and so did the exact declaration.
But a stored copy has no canonical hash, so a loose declaration with its own spelling of the quantity no longer withdrew it (`TestLooseDeclarationWithdrawsAStoredCopyWithAQuantityAsAString`).
By reading, earlier releases would also take that member for content, so their `erase` would miss those copies. It was not landed.

**Tried: a second declaration in the canonical spelling**, appended by a test as a writer would. It also withdrew a stored correction of only that spelling, which `TestDeclarationOfAnotherObjectsQuantityMatchesAsSpelled` requires to count.

Writers cannot refuse those spellings: one that then switches its spelling and repeats a stored event causes exactly this bug.

**Untried.** A declaration could carry the canonical hash within its `errorDeclaration`, in every copy, and match by it only if nothing matches it exactly or loosely. That would withdraw a stored `5` by a declared `"5"`.
It needs a third kind of match, and a writer that adds to the first payload. For a stored `"5"`, the declaration would need a hash for each likely spelling, or the view the payload of the event's first key.
So a fix is possible. Only the stored copy and the declaration's present hash do not suffice.
