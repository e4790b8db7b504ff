# The test of the metrics failed on an overloaded machine

**Found by** a model-run test of the node package.

**Symptom.** One run failed with a `/metrics` page in its output. With three pauses of 2.6 s, `TestProbesAndMetricsFollowTheMajority` failed that way in 5 of 16 runs.

**Cause.** It sent seven entries once each, ignored the outcomes, and expected seven saved attempts. A node rightly answers unknown or refused when its majority is late.

**Fix.** The test resends an entry that was not saved. It still expects seven saved attempts, and now also the exact counts of the other two outcomes. All 16 runs with pauses passed.

**Cost.** None.
