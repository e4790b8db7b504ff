# Fillers without the `continues` flag could use up the reserve

**Found by** the model that [let a Writer mark its fillers](unanswered-event-blocked-a-writers-revocations.md).

**Symptom.** Below `reserve_bytes`, a replica saved any number of empty entries without the flag, as a program that signs its own entries may send in place of each refused event.

**Cause.** The missing flag only claims that a revocation, rotation or tombstone follows. The replica cannot check that beforehand, since that entry may fit neither the Writer's window nor its session.

**Fix.** A replica admits 16,384 such fillers of each grant, four times a Writer's default window. An exempt entry of that grant, or free space, renews them. Other grants are not affected.

**Tests.** `TestGrantBelowTheReserveGetsABoundedNumberOfFillersWithoutTheContinuesFlag`, `TestUnconfirmedFillersAreRenewedByAnExemptEntryOrBySpace`.
The expected failure had required the refusal of the first such filler. That would undo the earlier fix: a Writer's marked filler is the same entry.

**Cost.** A grant can still take about 4 MiB of the reserve through each replica, and again after its restart. Once it has, its Writer's revocation behind an unanswered event needs a new Writer, or another replica.

**Still open.** A refused exempt entry renews the allowance too (`TestRefusedRevocationAdmitsNoFurtherFillersBelowTheReserve`), and the allowances of many grants exceed the reserve (`TestUnconfirmedFillersOfManyGrantsFitTheReserve`).
One bound for all grants would let a single grant block the others' revocations. Renewing only after a saved entry would refuse the fillers that a revocation waits for.
