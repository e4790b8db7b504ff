# `initial_log_age` delayed the expiry of grants

**Found by** a model-run review of that setting. It had no test.

**Symptom.** With the setting on a majority of a shard's nodes, verifiers and views took a grant as live after its expiry. Its key got no receipt, since admission uses the clocks,
but it got `not_ready` without end, and so an unknown outcome, in place of `grant_expired`.

**Cause.** The leader backdated every proposal, also the empty one by which a replica confirms an expiry.

**Fix.** It backdates none while an applied grant has expired by the clocks. The state keeps its earliest expiry for that, in memory only.
Refusing grants with an expiry in such a shard would have broken the benchmark, whose keys have one.

**Test.** `TestInitialLogAgeDelaysNoExpiry`. Without the fix, it ended with `outcome_unknown` after two minutes.

**Cost.** None. A benchmark's shard stops being backdated at the first expiry.
