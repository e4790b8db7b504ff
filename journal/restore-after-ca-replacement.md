# A backup from before a CA replacement did not resume

**Found by.** An independent model-run test of storage and recovery.

**Symptom.** `restore` exited with 0, `recover` failed with `no_quorum`, and `status` advised starting nodes that were running.

**Cause.** The restored registry lists only the old CA, so nodes and clients refused the present certificates, and nothing said so.

**Fix.** `restore` and `status` name the certificate and the remedy: `certificate renew` under the old CA, which needs no majority. Trusting a CA
that the registry does not list was rejected, so the restore needs the old CA's key or unexpired certificates from it.

**Tests.** `TestCountryResumesFromABackupThatPredatesItsCA`. Its subtest with the present certificates is an expected failure: nothing in such a backup
vouches for the new CA, and accepting a registered key alone would drop the certificate check from nodes and clients.

**Cost.** None.
