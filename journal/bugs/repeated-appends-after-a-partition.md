# A leader repeated a follower's backlog after a partition

**Found by.** [The simulation of the whole path](../decisions/whole-path-simulation.md#what-failed).

**Symptom.** After a partition of 2 s, the leader sent the same 204 kB six times within 7 ms.

**Cause.** The Raft library repeats its probe, of up to 1 MiB, for each heartbeat response, and delayed responses arrive together.

**Fix.** The leader repeats an unanswered append at most once for each heartbeat or new connection.

**Test.** `internal/server/replica.TestDelayedHeartbeatResponsesRepeatOneAppendForEachHeartbeat`, in which 40 responses caused 40 appends before the
fix.

**Cost.** A lost append can wait for the next heartbeat, 50 ms later.
