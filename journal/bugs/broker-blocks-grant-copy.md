# A broker could exclude any key from a port's copied grants

Found by an independent model-run review of the changes to grants. A broker issued a grant to another's key in the port and revoked it, after which `shard copy-grants` skipped that key.

- **Cause.** Every revoked or rotated grant in the destination marked its key as withdrawn.
- **Fix.** It counts only if an operator, the key itself or one of its issuers in the source issued, rotated or revoked it.
- **Test.** `TestCopyIgnoresARevocationByAnUnrelatedBroker`.
- **Cost.** The copy reads the source's grant entries if the destination has a revocation or rotation.
