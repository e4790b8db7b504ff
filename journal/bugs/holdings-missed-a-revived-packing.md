# `holdings` missed a packing into an expired parent after a withdrawal

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After the erasure of a packing's error declaration, `holdings` lastingly omitted the child if the container's row had expired. A new packing into that container had the same effect.
- **Cause:** A withdrawal and a link have the same index term, so the parent did not count as new, and its history was not read.
- **Fix:** The index compares the links themselves for each parent that a withdrawal names.
- **Test:** `TestHoldingsFollowAPackingIntoAnExpiredParentAfterAWithdrawal`.
- **Cost:** One more pass over a changed row's facts while the shard has a history index, and two for each withdrawal.
