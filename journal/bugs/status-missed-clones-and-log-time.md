# `status` named neither a clone nor a log time that is ahead

**Found by.** An independent model-run test of operations, with a patched clock.

**Symptom.** A running clone of a node caused 500 membership changes in 20 s. After all clocks were 60 days ahead, new grants were refused. `status`
gave no reason.

**Cause.** Peers accepted both processes as the node, and nothing compared log time with the clock.

**Fix.** A node [refuses a peer's second process](../decisions/last-copy.md#two-copies-of-one-node) and reports `duplicate_node`. `status` reports
`log_time_ahead`. Log time still never goes back, so a new grant must expire after it.

**Test.** `test.TestRunningCloneOfANodeIsRefusedAndNamed`, `test/promises.TestStatusNamesALogTimeThatIsAhead`.

**Cost.** One round trip for each connection between nodes.
