# `holdings --limit` listed nothing for a party that always held a key

**Found by** an independent model-run review of the custody view.

**Symptom.** With an unrelated container of 100 trips, 24 and 35 of 300 answers differed from the log.

**Cause.** Keys whose holders needed a history filled the page. When the party held none of them, the query continued after them at a later position, and reported that position for the whole range.

**Fix.** Such keys do not count toward the limit until they are confirmed, at the page's position. A page that still loses all its keys starts again from its first key.

**Tests.** `TestLimitedHoldingsReflectOnePositionDespiteKeysThatNeedHistory`. `TestHoldingsPageIsExactDespiteEntriesBetweenSteps` appends between the steps of every scan again.

**Cost.** A scan keeps all unconfirmed keys before the page's end in memory, whatever the limit.
