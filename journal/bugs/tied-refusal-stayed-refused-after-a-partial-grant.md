# A refusal of 9733fbdfae7e stayed refused after a partial grant

**Found by** an independent model-run test of [the outbox's order](../decisions/outbox-order.md), which caused it. No release has it.

**Symptom.** That release refused a scan and a later hold of one key. One repeat of the file saved only the scan. The next refused the hold for good, although it had a grant by then.

**Cause.** `checkRetry` took every order that an earlier run had assigned for a later one, even if it was lower than the entry's own.

**Fix.** Only a higher order supersedes it. The entry passed the check against the lower ones when it got its order.

**Test.** `TestTiedRefusalIsRetriedAfterAPartialGrant`.

**Cost.** None.
