# Review of the main path's speedups

Model-reviewed, by a model that wrote none of this code. It looked for wrong verdicts, races, use of freed memory and erased content that survives, and found none.

| Change | What was checked |
|---|---|
| 138eebc, signature tables | Each comb covers 255 bits and fits its buffers. A successor term is only prefetched. The tests of `simd` and `signature` pass. |
| 5df596e, backlog outside the heap | Each part keeps its block's handle reachable until it is copied, and only one copy of a page loads its records. |
| 087d065, predicted tree | A predicted link is used only after the same chain hash and timestamp. Resolved inherit entries and fallbacks are new values without a link. The tree is kept only if the last chain hash matches. |
| 945dbf8, parallel replay | The decoder copies every field that the verifier keeps, so a page may be reused. The replay's tests pass under the race detector with released pages overwritten, and the model tests of views and custody pass without it. A capture omits expired rows. A start that attaches deletes a saved state from before the last tombstone. |
| c4e38ce, `cancelBatch` | An entry with an unanswered attempt stays unknown, and a numbered one becomes a filler. |
| 332abc6, TypeScript liveness | As strict as before: the time is now exact, and the append must be saved. With the call of `closeWhenSilent` removed, the real-process test did not pass within 50 s. |
| 2af47c1, 3df7f9a, d0176e8, 5104208, 0b0a775, 619160a, 22cf5c8 | Read only. |

The manual said that a view deletes its saved state before any tombstone. A parallel replay keeps it until the next save, which the manual now says.

## A writer without progress

The failed job passed at a load average of about 30. Admission serves grants and their connections in turn, and a credit is at least 2, so no way was found for a node to starve one Writer.

The Writer's own window can collapse. It takes any latency above its minimum plus a quarter of the timeout for a queue. In a model of an idle path and a timeout of 750 ms:

| Jitter | Entries a second |
|---|---|
| 100 ms | 3,675 |
| 300 ms | 35 |
| 500 ms | 10 |

Each receipt restarts the timeouts of the backlog, so that grows instead of expiring, and `progress` waits for an entry at its end. That fits one failure: the writer's latest saved entry
was 200 s old, and had advanced by at most 38 s in 170 s. In the other, it did not advance. A conditional writer with a backlog would look like that, since two faster ones make all its conditions stale.
The logs do not say which writer it was, so neither cause is confirmed. The check's error now counts the stalled writers' results by outcome and code.

The collapse is a [known issue](../../docs/known-issues.md#clients-and-grants) with a test. The same rule protects slow links, so changing it needs their measurements.

## A paused node that ended

Node nl-2 was paused after the last upgrade step, and a peer saw its connection reset 0.9 s later. Only SIGKILL ends a stopped process, unless it is continued first.
An orphaned process group would get SIGHUP and SIGCONT, but the test and all its nodes share one group, and the others survived. The parent-death signal comes from a locked thread that waits for the child.
So a SIGKILL from outside the test is the likeliest cause. The exit status was not kept; `devcluster.Process.Signal` now reports it.
