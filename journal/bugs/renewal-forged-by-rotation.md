# A rotation passed off a stranger's grant as a renewal

- **Found by:** an independent model-run review of [the rule for renewals](renewed-key-blocked-by-one-clock.md).
- **Symptom:** With one node down and one slow clock, an event was saved 7 s after its grant's expiry. A stranger had issued a grant with that subject, and then rotated its own to the issuer's public key.
- **Cause:** The rule compared the present keys of the two parents. A rotation needs no consent of the new key.
- **Fix:** A renewal is issued under an ancestor of the disputed grant, or signed by the key that holds one. A parent that was rotated afterwards counts only by its position, or if it and its issuers have the subjects and keys of that ancestor's chain; two further reviews showed that case.
- **Open:** Another key with the issuer's subject and parent can still do it, because the state does not keep a rotated grant's former key. Without that case, an issuer's ordinary rotation blocks its renewed keys. `TestRotationOfAKeyWithTheIssuersSubjectForgesNoRenewal` is expected to fail.
- **Test:** `TestRenewalOfADisputedGrantDependsOnItsSigner`.
- **Cost:** If an issuer renews under an unrelated second grant and then rotates that one, the key gets `not_ready` while the clocks disagree.
