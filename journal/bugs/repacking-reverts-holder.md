# Repacking reverted or removed a holder

**Found by** an independent model-run test of the custody view.

**Symptom.** A repacked shipment was with its shipper again. A JSON hand-over of its empty container removed its holder.

**Cause.** A row kept only its last link, and mistook a hand-over without a fingerprint for merged history.

**Fix.** A row keeps its earlier links, and a query follows each up to its end.

**Tests.** `TestUnpackedShipmentKeepsHolderAndStaysInHoldings`.

**Cost.** [Version 2](../decisions/custody-rules.md) of the view.
