# Proofs stalled a view's start

- **Found by:** an independent model-run review of earlier fixes.
- **Symptom:** With 20,000 grants, two proofs made a starting view wait 30 s. A refused `prove` mostly reported `not_leader`.
- **Cause:** Views share the [readers' budget](reader-filled-disks.md). The client retries `overloaded` on all replicas until the deadline, which was that of the whole upload, and reported the last answer.
- **Fix:** The request gets one stall timeout, at least 3 s. `not_leader` no longer replaces `overloaded` as a call's error.
- **Test:** `TestStartAbandonsARefusedCheckpointRequestAfterOneStallTimeout`, `TestNotLeaderDoesNotReplaceOverloaded`.
- **Cost:** A view also takes the older snapshot if a checkpoint needs longer than that timeout.
- **Limits:** While the budget is used, the view replays from the older snapshot. A node cannot tell a view's request from another reader's, so an exemption would let readers fill the disks again.
