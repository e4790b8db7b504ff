# A key signed under a former issuer's grant after accepting its present issuer's renewal

- **Found by:** an independent model-run test of c172339, which caused it.
- **Symptom:** A scanner changed issuer and subject with an overlap. The former issuer granted again, and the scanner accepted the present one's renewal. Its events were then saved under the former subject.
- **Cause:** The first use of a renewal no longer withdrew any grant that had already arrived.
- **Fix:** That part of c172339 is undone.
- **Test:** `TestFormerIssuersGrantDoesNotPrecedeAnAcceptedRenewal`.
- **Cost:** [A second subject's late renewal](second-late-renewal-refused.md) needs `accept` again. That refusal can be corrected; an event under the wrong subject cannot.
