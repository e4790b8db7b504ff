# A stopping proxy ended a subscription like a complete answer

**Found by** an independent model-run test of the clients.

**Symptom.** After SIGTERM the response ended normally, without an error line.

**Cause.** The proxy runs `read --follow`, for which cancellation is a success.

**Fix.** The last line is `unavailable`, and the transfer breaks off.

**Test.** `TestProxyShutdownEndsSubscriptionWithError`.

**Cost.** None.
