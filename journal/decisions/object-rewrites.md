# When erasure rewrites an object

**Problem.** At 10,000 events/s and 2 erased keys a second, 8 segments were uploaded 69 times in a minute. Each eviction compacted the
whole shard, each compaction outdated every affected object, and every replica then uploaded its own successor.
A compaction between an upload and its confirmation also outdated the new object before it had replaced the old one.

| Option | Verdict |
|---|---|
| Compact less often | Local erasure waits too, and the backlog takes memory. The replicas' cycles are independent, so each still causes a rewrite. |
| Only the leader may upload | A follower that has compacted on request waits for a leader that has not. Erasure would depend on one node. |
| **Defer the rewrite of a verified object until its oldest tombstone is due** | Chosen. Readers already apply compacted tombstones to an outdated object. |

- An eviction compacts only the tombstones in the evicted segments. By itself that saves local work, but no rewrite.
- A deferred object can be confirmed, and its segment evicted. So a tombstone during a rewrite causes no second one.
- `rewrites.Schedule` starts earliest deadline first, early enough to finish at 8 MiB/s before the last eighth of the deadline, or its last minute.
- A follower starts half of that margin later, by when it has normally confirmed the leader's object.
- The schedule is only in memory. The reference on disk says that the object is outdated, so a restart makes it due. So do `compact` and a new replica. In those cases each replica may upload, as before.

With the same load, the 8 segments are now uploaded 8 times.

**"At most once in a deadline" cannot hold exactly.** A tombstone that commits just after a rewrite has read its records must be applied within one
deadline, so the next rewrite starts sooner than that. The deadline is a promise and the interval is a cost, so the interval is the deadline less the margin and the queue: at most 52.5 minutes of an hour.

**Cost.** Erased content stays in the store for most of the deadline, not for 5 minutes, and an outage of the store that outlasts the margin overruns the deadline.
The bytes rewritten for an erased key are still those of whole objects; see [the measurements](../measurements/growth-on-a-node.md).

The margin has since become [half of the deadline](../bugs/short-outage-overran-the-erasure-deadline.md).
