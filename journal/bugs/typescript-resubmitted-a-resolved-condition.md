# TypeScript's `submitEntry` ignored the country's part of a port's condition

- **Found by:** an independent model-run test of the clients.
- **Symptom:** An `unknown` conditional release was submitted again after a hold. With the hold in `nl` it was saved, and with one in the port it was refused with a wrong `lastPosition`.
- **Cause:** The result's `entry` held the position that was resolved for the port alone at the first attempt.
- **Fix:** It holds the sum, and each `submitEntry` resolves that again, as Go's outbox does.
- **Test:** "submitEntry checks a port's condition in both shards again" in `port_condition.test.ts`.
- **Cost:** Settling such an entry needs a majority of both shards, and this version of the client. An `entry` from an earlier version keeps its resolved position.
