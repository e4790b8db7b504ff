# `grant` returned another issuer's receipt

Found by independent model-run tests of audits and histories. A second broker, or a key that could only read, got `saved` for a grant and appended nothing.

- **Cause.** The search for an equal grant ignored its parent.
- **Fix.** A grant is a repeat only if its parent is an accepted grant of the signing key.
- **Test.** `TestOnlyAGrantOfTheSameIssuerIsARepeat`.
- **Cost.** One more majority query for each call.
