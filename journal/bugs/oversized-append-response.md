# An append response exceeded 16 MiB

**Found by** an independent model-run test of the stated limits.

**Symptom.** One valid entry and 9,999 refused ones got 85 MB, so the caller lost the receipt.

**Cause.** Each refusal quoted all of the grant's type prefixes.

**Fix.** A result's message ends after 640 bytes.

**Test.** `commit.TestResponseWithTheMostAndLongestRefusalsFitsAMessage`.

**Cost.** A long message is cut off.
