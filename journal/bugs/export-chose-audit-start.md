# An export chose where its audit started

**Found by** an independent model-run test of authority, erasure and audit.

**Symptom.** Without its first pages, and with a later `first_position`, an export passed `audit --export` with an incomplete trail.

**Cause.** Both implementations took the start from the unsigned manifest.

**Fix.** An audit starts at the genesis unless the auditor names a checkpoint. An export that lacks that start is refused.

**Test.** `TestExportDoesNotChooseWhereItsAuditStarts`, and TypeScript's `tampering.test.ts`.

**Cost.** The audit of a partial export needs `--from-checkpoint`, or `fromCheckpoint` in TypeScript.
