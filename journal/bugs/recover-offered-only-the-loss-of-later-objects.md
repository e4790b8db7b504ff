# `recover` offered only the loss of objects after a lost one

**Found by** a model-run review of recovery, as a known issue.

**Symptom.** The store had lost a segment that the backup has, and an earlier release had rewritten a later object for a tombstone that was lost. `recover` refused, and advised moving the later objects away, with their receipts.

**Cause.** Such an object can only stay in the store, which needs every earlier segment there. A restored replica may not upload, and `restore --upload-missing` did so only for a backup that is too large for the disk.

**Fix.** That flag uploads the missing segments of any backup, and the refusal names it first. It stays an explicit step, since a rehearsal must not change the store.

**Tests.** `TestBackupReplacesALostObjectBeforeOneWhoseTombstoneIsLost`. The expected failure became `TestRecoveryNamesBothRemediesForAnObjectWhoseTombstoneIsLostAfterALostObject`.

**Cost.** With that flag, a small backup's sealed segments no longer stay on the disk.
