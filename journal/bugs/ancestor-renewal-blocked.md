# A renewal by the issuer's ancestor did not count

- **Found by:** an independent model-run review of [the rule for renewals](renewed-key-blocked-by-one-clock.md).
- **Symptom:** With one node down and one fast clock, a broker's scanner got `not_ready` although the administrator had renewed it.
- **Cause:** The rule accepted only the direct parent's key.
- **Fix:** [Every ancestor counts](renewal-forged-by-rotation.md).
- **Test:** `TestRenewalOfADisputedGrantDependsOnItsSigner`.
- **Cost:** None.
