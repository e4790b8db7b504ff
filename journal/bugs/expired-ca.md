# An expired CA could not be replaced

- **Found by:** a model-run check of certificates.
- **Symptom:** Once the only CA had expired, `certificate add-ca` timed out and `certificate renew` refused.
- **Cause:** Adding a CA is an append, which needs nodes with valid certificates.
- **Fix:** Nodes and Go clients trust a CA for as long as the registry lists it. An expired one issues certificates for 7 days, with which the usual replacement works. A node's own certificate still expires.
- **Test:** `TestExpiredCACanBeReplaced`.
- **Cost:** Only `remove-ca` ends the trust in a CA. TypeScript clients stay cut off until the replacement.
