# Honest logs were reported as forked or truncated

**Found by** an independent model-run test of authority, erasure and audit. The cases of the consistency proof and the registry came
from reading the code.

**Symptom.** Exit code 5 with `fork_detected` or `truncated` followed from an unsigned `--head`, from one replica's false consistency
proof, and, without a majority, from a receipt or a shard that the reachable nodes lacked. `prove` and `--from-checkpoint` answered
`not_found` in that state.

**Cause.** Kept heads were never verified, any failed proof counted as a fork, and an unconfirmed head counted as the end of the log.

**Fix.** A conflict with an unsigned head is `invalid_head`. An invalid proof is fetched from another replica. Anything beyond an
unconfirmed head is `no_quorum`.

**Test.** `TestUnsignedKeptHeadIsNoEvidenceOfAForkOrTruncation`, `TestOneFalseConsistencyProofIsNoEvidenceOfAFork`,
`TestUnconfirmedHeadShowsNoAbsence` and `TestWildcardAndPortRoutingFailWithoutAConfirmedRegistry`.

**Cost.** A genuine head from replicas that an export or a restored registry does not list gives `invalid_head` instead of `truncated`,
with the same exit code.
