# `grant` printed the receipt of a different grant

Found by an independent model-run review of the earlier fixes. A grant until a date nine days after an existing one's was `saved` without an entry. So was one that equalled an unaccepted grant which another key had rotated to the holder.

- **Cause.** The search for a repeat tolerated 1% of the lifetime even for a date, and ignored acceptance.
- **Fix.** Only a duration has the tolerance, and a grant that was issued to another key counts only if its holder accepts it.
- **Test.** `TestOnlyARelativeExpiryIsRepeatedApproximately` and `TestUnacceptedRotatedGrantIsNoRepeat`.
- **Cost.** `Client.Grant` with a recomputed expiry issues a second grant; `Client.IssueGrants` takes a tolerance.
