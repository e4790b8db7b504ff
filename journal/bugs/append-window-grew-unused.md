# `append` timed out on a slow link after many failed conditions

**Found by** an independent model-run review of the clients' fixes.

**Symptom.** At 400 kbit/s, 600 conditions failed on a port, and then the unconditional lines behind them were not all saved.

**Cause.** Each prompt result enlarged the send window, although only one entry was pending at a time. The next lines then entered the Writer faster than the link could send them.
A burst after a slowly written input had the same effect.

**Fix.** The window grows to at most twice the most bytes that were pending at once.

**Test.** `TestSendWindowDoesNotGrowWhileItIsUnused`.

**Cost.** The first burst of an input takes a few round trips to reach the link's rate.
