# With one `eventID`, an aggregation equalled an association

**Found by** an independent model-run test of the clients, on real processes. 9733fbdfae7e has it too.

**Symptom.** A wrong `AssociationEvent` was declared, and corrected to an `AggregationEvent` with the same ID and time. The correction was withdrawn too, so the item lacked its container's hold. So was a lot's `OBSERVE` that was corrected to `ADD`.

**Cause.** The identity of an event with an ID covered its facts, except the type of the link, whether a quantity is an observation, and whether it has an amount. The last made an unpacking of 0 equal one of everything.

**Fix.** The exact digest covers all three. The loose one [does not](upgrade-withdrew-a-stored-correction.md).

**Test.** `TestCorrectionOfAPackingUnderTheSameEventIDCounts`, whose three cases fail without the fix.

**Cost.** It is part of custody version 8. Two stored events that differ only in one of these now both count.
