# An inflated row skipped a hold

**Found by** an independent model-run test of limited grants.

**Symptom.** A scanner grew a row to 4 MiB, and a later hold was not shown.

**Cause.** Values from payloads had no bound, and a view skips an event whose state is too large.

**Fix.** The number and size of holds and facts are bounded, so `Reduce` cannot fail.

**Tests.** `TestLargestStateFitsAndExcessHoldsStayOpen`.

**Cost.** A holder is truncated to 1,024 bytes.
