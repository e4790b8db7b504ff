# A key with `erase` can forge a hold reference (open)

**Found by** a model-run design review, and confirmed by an independent model-run test on real processes.

**Symptom.** A tombstone with a reference from an erased hold to an unrelated GS1 identifier makes `get` show that hold on it. It lifts no hold.

**Cause.** A reference is its signer's claim. The stored key that would prove it is what the tombstone erases.

**Options, none built.** A reader could require the replicas' postings, but references exist for the holds that have none, and those holds would disappear. A replica could compare the reference with the event when it
admits the tombstone, but an erasure must work while that record is unreadable, and a reference may be added to a stub later. A fix needs the spelling as evidence outside the signed entry,
and a rule that readers ignore new references without that check.

**Test.** `TestForgedHoldReferencePutsNoShipmentOnHold`, which is expected to fail.
