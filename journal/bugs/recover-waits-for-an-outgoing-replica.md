# `recover` waits 60 s for the outgoing replica of an open move

- **Found by:** an independent model-run test of recovery during a move, in 5 of 6 runs. 95bf6ce caused it.
- **Symptom:** The shard resumes on the move's source within a second. `recover` then waits 60 s, says that its grants to review may be incomplete, and exits with 0.
- **Cause:** `ListLiveGrants` waits for `Status.CanServe`, which requires a voter, and the new leader removes that voter at once. The listing needs only the recovered log to be applied.
- **Fix:** [A later one](recovered-port-revived-an-unlisted-key.md) waits for the position of the plan. The first attempt ended at reading the code. `replica.Status` reports neither the applied Raft index nor a change of it, so the right condition needs a change in the replica. 95bf6ce stays, because without it the list could be wrong with no warning.
- **Test:** `TestResumedGrantsAreListedByAReplicaThatDoesNotServe`. The failure itself is a race with the voter's removal.
- **Cost:** None.
