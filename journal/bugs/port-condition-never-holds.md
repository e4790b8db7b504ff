# A port refused a condition at every position

- **Found by:** an independent model-run review of 1be67f9, which caused it.
- **Symptom:** After a disk was replaced, retries of a release alternated between two positions.
- **Cause:** The key's latest event had an unlisted spelling and was erased. The resolving node knew it from a majority, and the admitting replica did not.
- **Fix:** The resolving node refuses only for a later event under a listed spelling, and leaves the rest to the replica. Clients add the country's position to a replica's refusal, so it is the sum there too.
- **Test:** `TestOnlyTheAdmittingReplicaJudgesAPortsUnlistedSpellings`, and the TypeScript test of ports' conditions.
- **Cost:** More failed conditions leave a fallback entry. A replica that lacks such an event misses it, as in any other shard.
