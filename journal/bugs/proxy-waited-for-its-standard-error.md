# The proxy waited for its standard error

**Found by** an independent model-run test of blocked logs, on real processes.

**Symptom.** With its outputs on a full pipe, the proxy answered nothing and ignored SIGTERM. On a closed pipe it died of SIGPIPE.

**Cause.** It printed its address before it had started the log queue. `dev` did the same.

**Fix.** Both start the queue first.

**Test.** `TestProxyServesAndStopsWithAFaultyStandardError`.

**Cost.** None.
