# A renewed and rotated broker could not change its scanner's subject

- **Found by:** an independent model-run review of 98bcc97, which caused it.
- **Symptom:** The scanner refused the grant until `accept`, although it had the parent of its used grant.
- **Cause:** Only the assigners of the scanner's first grant could change its subject, and those included neither the broker's second grant nor its second key.
- **Fix:** A used renewal from such an assigner adds its own assigners.
- **Test:** `TestRenewedAndRotatedBrokerCanChangeTheSubject`.
- **Cost:** None.
