# One wrong clock of two blocked a key that held a renewal

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** With one node down and another an hour fast, appends got `not_ready`, although the key's renewal was live by every clock.
- **Cause:** A Writer leaves a grant only after a verdict, and a [disputed expiry](slow-clock-of-two.md) has none.
- **Fix:** A replica admits events under a disputed grant if the key has an undisputed one with the same subject, from [one of its issuers](renewal-forged-by-rotation.md), that allows them. The log's time then decides.
- **Test:** The renewed key in `TestOneSlowClockOfTwoProlongsNoGrant`. `TestOnlyTheIssuersKeyRenewsADisputedGrant` covers a stranger's grant, which a second review had passed off as a renewal.
- **Cost:** Such events cite the earlier grant until the log's time passes its expiry. Other kinds of entry still wait, because their effect depends on the grant.
