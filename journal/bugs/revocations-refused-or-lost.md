# A full disk refused revocations, and a restore undid them silently

**Found by.** An independent model-run test of operations.

**Symptom.** Below `reserve_bytes`, `revoke` and `erase` were refused, and the key kept reading. After a restore, keys revoked since the backup worked
again.

**Cause.** The reserve refused every kind of entry, and `recover` did not look at grants.

**Fix.** The reserve is [kept for authority entries and tombstones](../reviews/erasure-coverage.md#revocation-on-a-full-disk). `recover` names the grants that a
loss may have made valid again.

**Test.** `internal/server/node.TestReserveOfAMajorityIsKeptForAuthorityEntriesAndTombstones`,
`internal/server/node.TestRevocationAndErasureCompleteWithZeroBytesFree`, `test/erasure.TestRecoveryNamesAKeyThatWasRevokedAfterTheBackup`.

**Cost.** A second ballast of 16 MiB. Events also stop when a majority is below the reserve.
