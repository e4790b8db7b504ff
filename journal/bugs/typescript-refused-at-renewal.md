# A new TypeScript Writer was refused although its renewal was live

- **Found by:** an independent model-run review of the clients' fixes.
- **Symptom:** A Writer's first append got `grant_expired` if its grant expired just after the query for it.
- **Cause:** The Writer signed again only if its grants were cached, or after `sequence_conflict`.
- **Fix:** It also does so when a majority confirms that the grant has ended, as Go's does.
- **Test:** "a new writer continues under a renewal if its grant ends after the query" in `clients/typescript/test/refusals.test.ts`.
- **Cost:** Without a renewal, such an append takes one more query, and its code is `unknown_grant`, like that of the next.
