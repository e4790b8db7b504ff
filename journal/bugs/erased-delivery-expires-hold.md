# An erased `delivered` event expired a row with a hold

**Found by** an independent model-run test of the custody view.

**Symptom.** A mistaken `delivered` was erased, and the row still expired with its open hold.

**Cause.** Expiry depended only on the type of the last event.

**Fix.** A row with an open hold does not expire.

**Tests.** `TestOnlyReleaseTypeEndsHold`.

**Cost.** Such a row stays in memory until its release.
