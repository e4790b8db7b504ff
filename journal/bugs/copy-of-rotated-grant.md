# `revoke` missed the copy of a grant that a thief had rotated

Found by an independent model-run review of the changes to grants. A port opened after the rotation, and `revoke 'nl/*'` named only the original.

- **Cause.** The copy was issued to the thief's key, so nothing in the port linked it to the stolen one.
- **Fix.** With a wildcard, `revoke` and `rotate` read every shard's rotations, and name each live grant of a successor key with the rotated grant's subject. A key that changed its own grants used to skip the shards that it may not read. Nodes now tell a key which keys followed it in any of its grants, even pruned ones. Without such a successor no copy can exist; with one, the command makes its change, then fails and names each unreadable shard.
- **Test.** `TestRevokeNamesTheCopyOfAGrantThatWasRotatedAway` and `TestOwnRotationNamesACopyInAnUnreadableShard`.
- **Cost.** One query for rotations in each shard. A key that changes its own grants checks first, because it cannot read afterwards, so an unavailable shard delays its change by that query's timeout.
