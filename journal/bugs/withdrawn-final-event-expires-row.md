# A withdrawn final event expires a live shipment

**Found by** an independent model-run test of custody answers.

**Symptom.** A wrong `decommissioning` was withdrawn and then delivered again. A day later `get` had no row, and `holdings` omitted a shipment that had never ended.
A declaration that preceded its event, or that had the final type itself, did the same.

**Cause.** Retention follows the last event's type. A row kept no trace of the declaration of an event that neither hands over nor packs.

**Fix.** A row has a Bloom filter of its declared events. A final event in it does not count for the pin that also keeps late uploads. A list of declarations would need a bound, and erasing one
could then bring back another, which would pin a row that a running view has dropped already. A filter only loses members by an erasure.

**Test.** `TestWithdrawnFinalEventExpiresNoRow`.

**Cost.** Custody view version 7, and 1 byte in each row, or up to 10 with a declaration. A false match keeps a row: about 1 in 10,000 after one declaration, and 5% after ten.
A corrective event that matches its declaration loosely keeps the row too.
