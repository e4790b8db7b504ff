# A Digital Link in capitals was another shipment

**Found by** an independent model-run test of the clients and views.

**Symptom.** A hold on `HTTPS://ID.GS1.ORG/00/...`, as a QR code may spell it, did not show for that shipment.

**Cause.** The scheme was compared with its case.

**Fix.** `NormalizeIdentifier` ignores the case of the scheme and of `urn:epc:`. The outbox IDs of EPCIS events stay as they were, so a rerun appends nothing twice.

**Test.** The spellings in `epcis/limits_test.go`.

**Cost.** It is part of custody version 3. Events that are already stored in capitals keep that key, so each search and erasure of a GS1 identifier has one more spelling; a review showed wrong holders without it. A condition sees only events under the canonical link; `TestConditionSeesAHoldThatIsStoredUnderAnotherSpelling` is expected to fail, and no fix was tried.
