# `holdings` omitted a container whose packing was revived during the call

- **Found by:** an independent model-run review of the fixes of `holdings`.
- **Symptom:** `holdings` of several shards omitted a container with an expired hand-over while the error declaration of one of its packings was erased.
- **Cause:** The container was in no index when the candidates were listed. The erasure made it an indexed key, so its history was not searched.
- **Fix:** The client [lists the candidates again](holdings-omits-child-at-eviction.md). The position of a page of indexed keys now counts as an advance of the view.
- **Test:** `TestHoldingsKeepExpiredParentWhosePackingIsRevivedDuringTheCall`.
- **Cost:** That of the further listing.
