# One failure domain cost the majority during a move

**Found by.** An independent model-run test of storage.

**Symptom.** Both nodes of a move within one failure domain were killed while the shard had four voters. Appends stopped, although
a majority of each set ran.

**Cause.** The leader promoted the new replica and removed the old one in two steps. Between them the quorum was 3 of 4.

**Fix.** The two are swapped through Raft's joint consensus, whose quorum is a majority of the old voters and of the new ones.

**Tests.** `TestLossOfBothNodesOfAMoveKeepsTheMajority`.

**Cost.** A joint membership has a new flag and two more numbers. The encoding of other memberships is unchanged.
