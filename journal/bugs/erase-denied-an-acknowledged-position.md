# `erase --position` denied an acknowledged position

- **Found by:** two independent model-run tests, of the core and of the operator's tools.
- **Symptom:** When only a lagging replica answered, a saved event gave `not_found`.
- **Cause:** `PlanEventErasure` took an unconfirmed head as the end of the log.
- **Fix:** A position beyond such a head needs a confirmed one, and otherwise gives `no_quorum`.
- **Test:** `TestUnconfirmedHeadDoesNotProveThatAnEventIsAbsent`.
- **Cost:** That refusal comes only at the timeout.
