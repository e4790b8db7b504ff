# The registry's genesis prevented a repair from the object store

- **Found by:** an independent model-run review of the changes to `recover`.
- **Symptom:** With the first block of the last copy zeroed, `recover` offered position 0, although the segment was uploaded.
- **Cause:** Zeros parse as a frame with timestamp 0. The repair combined that with the registry's genesis, and never read the object.
- **Fix:** It reads the object first, and uses the registry's genesis if there is none or the read fails.
- **Test:** `TestRecoverRepairsAZeroedGenesisFromTheObjectStore`.
- **Cost:** A repair of an uploaded genesis waits for the object store.
- **Not covered:** While the object store is down, the offer of a shorter prefix does not always say to repair it first.
