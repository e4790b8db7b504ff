# fsck called an intact backup damaged

**Found by** a model's review.

**Symptom.** For a backup of 85b67b1 with a moved registry, `fsck --backup` reported damaged files and advised `backup --scrub`.

**Cause.** It took a missing endorsement for a damaged head.

**Fix.** It checks the heads against the stored registry. If nothing is damaged, it fails with `invalid_head` and names `--trust`. It cannot pass, since a forged registry looks the same.

**Test.** `TestFsckReportsNoDamageInAnIntactBackupOfAMovedRegistry`.

**Cost.** With `--json`, that case prints an error instead of the report.
