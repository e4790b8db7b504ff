# `get` combined rows of different positions

**Found by** an independent model-run test of clients and views.

**Symptom.** While entries moved a held box between containers, 15 of 400 answers showed no hold, and a holder who never had it.

**Cause.** The command read each level of parents at whatever position the view had reached. So did `holdings` of several shards or pages.

**Fix.** `get` reads all levels again in one call. Every further call names the exact position, and the view takes changed rows from [their previous states](holdings-mixes-positions.md) or their histories.

**Tests.** `TestAnswersReflectOnePositionDuringRepacking`, `TestHistoriesPastTheLimitsOfRowsMatchModel`.

**Cost.** Two fields in `GetRowsRequest`. A row that changes during a query can cost a read of its history.
