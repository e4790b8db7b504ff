# A restarted witness stopped cosigning

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After `node replace` of its only seed, a witness cosigned until its next restart. Then `audit --witness` of the honest log exited with 5.
- **Cause:** The witness kept the other country's registry only in memory.
- **Fix:** It stores the registered addresses, and uses them as further seeds.
- **Test:** `TestRestartedWitnessCosignsWithoutItsSeed`.
- **Cost:** One new file, `seeds.json`, in the state directory.
