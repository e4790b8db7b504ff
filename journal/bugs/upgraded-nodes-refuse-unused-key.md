# Upgraded nodes refuse a new key's grant at feature level 1

**Found by** an independent model-run test of upgrades.

**Symptom.** A broker granted a scanner and revoked that grant unused. The operator granted it under another subject. Nodes of c66c6c60ddc0 saved its first append, and upgraded ones answered `unknown_grant` before `finalize`.

**Cause.** Trust on first use starts from the key's first grant. That release started from its first live one, and the rule for level 1 covered only keys that had signed.

**Fix.** At level 1, a key that has never signed also starts from its first live grant.

**Test.** `TestUnusedKeyTakesItsIssuersIssuerAfterARevocationOnlyAtFeatureLevel1`. In 1,500 random histories of such a key, that release's code accepted a grant that this one refused in 147 before the fix, and in none after it.

**Cost.** None at level 2 and above.
