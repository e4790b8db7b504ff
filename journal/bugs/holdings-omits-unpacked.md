# `holdings` omitted a key whose `get` named the party

**Found by** an independent model-run test of the custody view.

**Symptom.** A shipment left a pallet, the pallet went into another container, and the carrier's list lost the shipment.

**Cause.** The index listed a row only under its last container.

**Fix.** It lists a row under its past parents too.

**Tests.** `TestUnpackedShipmentKeepsHolderAndStaysInHoldings`.

**Cost.** One term of the index for each past parent.
