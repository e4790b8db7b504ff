# A clock that was briefly ahead stopped the scrub

- **Found by:** an independent model-run recorded check of the promises.
- **Symptom:** After 10 s with a clock 30 days ahead, a damaged record stayed unrepaired, also across restarts.
- **Cause:** The next scrub waited for an interval after the stored end of the last one, which lay in the future.
- **Fix:** Such a scrub is due at once.
- **Test:** `TestScrubThatEndedInTheFutureIsDue`.
- **Cost:** One more scrub after the clock is set back.
