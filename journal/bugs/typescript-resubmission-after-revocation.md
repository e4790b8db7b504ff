# TypeScript's `submitEntry` returned no receipt after a revocation

- **Found by:** an independent model-run test of 8ff970b, which caused it.
- **Symptom:** After a revocation or rotation, a port's saved conditional entry stayed `unknown` with `permission_denied`.
- **Cause:** `submitEntry` first resolved the condition, which needs a live grant.
- **Fix:** After that denial it sends the entry with a false condition. That returns an earlier attempt's receipt, and cannot save the events.
- **Test:** "submitEntry settles a port's conditional entries after a revocation" in `port_condition.test.ts`.
- **Cost:** `condition_failed` then has no `lastPosition`. A replica that wrongly denies the resolution makes an unsaved entry fail its condition.
