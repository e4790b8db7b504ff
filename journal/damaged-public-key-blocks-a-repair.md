# A damaged public key blocks a repair

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** One replica has a damaged record, another a damaged public key of that record, and the third is empty. They never repair each other, so `audit` fails and the third cannot join.
- **Cause:** From reading: every record under the damaged key fails its checksum, and a repair needs the whole range from the peers. It cannot take only the key.
- **Fix:** None was attempted.
- **Test:** `TestReplicasWithADamagedRecordAndADamagedPublicKeyRepairEachOther`, expected to fail.
