# The trail of `audit --grant` was incomplete

**Found by** an independent model-run test of authority and audits, on 9733fbdfae7e.

**Symptom.** The audit passed and omitted each `revoke --public-key` that the grant's key had signed. In a port that inherits, the trail of grant 1 was empty.

**Cause.** The filter took only entries that name a grant, and a `revoke_key` names none. It also took position 1 for a grant, although such a port's genesis authorizes nothing.

**Fix.** A `revoke_key` matches if its signer holds a live grant at or below the selected one. Grant 1 selects the inherited creator, by the function that `rotate --grant 1` uses.

**Test.** `TestAuditOfAGrantHasItsRevocationsAndFindsAnInheritedCreator`.

**Cost.** None.
