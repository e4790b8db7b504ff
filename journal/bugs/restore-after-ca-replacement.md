# A backup from before a CA replacement did not resume

**Found by.** An independent model-run test of storage and recovery.

**Symptom.** `restore` exited with 0, `recover` failed with `no_quorum`, and `status` advised starting nodes that were running.

**Cause.** The restored registry lists only the old CA, so nodes and clients refused the present certificates, and nothing said so.

**Fix.** `certificate add-ca` has the present CA cross-sign the new one, and each node's certificate file carries that chain. A restored registry
therefore accepts the present certificates. Released CA certificates forbid intermediates, so nodes and Go clients use a listed CA as a trust anchor
without its path length. A CA without a cross-certificate, such as one that e21c547 created, still needs certificates from the old CA, because nothing
in the backup vouches for it. `restore` and `status` name that case.

**Tests.** `TestCountryResumesFromABackupWithCertificatesOfALaterCA`, `TestCountryResumesFromABackupThatPredatesItsCA` and `TestCAIsNotRemovedWhileAPredecessorVouchesForIt`.

**Cost.** One more certificate in each handshake for each replacement. `remove-ca` refuses a CA while its predecessor is listed, since the removal would have no effect.
After such a restore, TypeScript clients connect only once the CA is added again.
