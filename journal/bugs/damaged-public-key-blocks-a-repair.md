# A damaged public key blocks a repair

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** One replica has a damaged record, another a damaged public key of that record, and the third is empty. They never repair each other, so `audit` fails and the third cannot join.
- **Cause:** From reading: every record under the damaged key fails its checksum, and a repair needs the whole range from the peers. It cannot take only the key.
- **Fix:** If no source has a record, the repair fetches another one with the same signer number, and completes the local frame with its key. The result must be on the chain like a fetched record. The key is not written to `.signers`, where intact frames may use its number after a truncation.
- **Test:** `TestReplicasWithADamagedRecordAndADamagedPublicKeyRepairEachOther`, `TestRepairTakesAPublicKeyFromAnotherRecord`.
- **Cost:** A failing repair reads its segment once more, and requests up to 8 more records.
- **Later:** [A key that signed no other record of the segment](sole-record-of-a-damaged-key.md).
