# A resubmission under another key failed a true condition

**Found by** an independent model-run test of the clients, on 9733fbdfae7e.

**Symptom.** A TypeScript client whose key lacks `append` passed a port's unknown conditional entry to `submitEntry`. The result was `condition_failed`, and the signer could no longer save it.

**Cause.** Resolving the condition needs a grant. Without one, the client assumed that the signer's had ended, and sent an impossible position to get the earlier outcome.

**Fix.** It assumes that only if its own key signed the entry. Otherwise the result stays `unknown`, with `permission_denied`.

**Test.** "a key without a grant does not fail the condition of an entry that it submits". **Cost.** Such a key cannot settle that entry.
