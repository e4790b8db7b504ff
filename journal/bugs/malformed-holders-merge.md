# Holders with unpaired surrogates became one party

**Found by** an independent model-run review of the custody view.

**Symptom.** Shipments of `p\ud800` and `p\ud801` were both listed for the party `p\ufffd`.

**Cause.** JSON decoding replaces an unpaired surrogate or invalid UTF-8 with U+FFFD.

**Fix.** A hand-over whose party has U+FFFD, in a payload with such text, makes the holder unknown.

**Tests.** `TestHolderWithMalformedTextIsUnknown`.

**Cost.** Rows with such a hand-over change, within version 2 of the view, which no release has had.
