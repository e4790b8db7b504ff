# A recovery deleted the logged entries of a node of an earlier release

**Found by** a model-run review of the fixes.

**Symptom.** After an accepted gap, the entries that only such a node's write-ahead log had reached no quarantine, and nothing said so.

**Cause.** The recovery ignored the answer that the node lacks `FetchLoggedEntries`.

**Fix.** It refuses, and names the upgrade or `--lost-node`.

**Test.** `TestRecoveryNamesTheUpgradeOfANodeThatCannotServeItsLoggedEntries` checks the refusal. No test runs an earlier release with a gap.

**Cost.** That upgrade precedes the recovery.
