# Curve arithmetic and slow replicas (model-reviewed)

## Curve arithmetic: 9a5d86b, 2d68ed7

No defect found.

- A workspace holds each large table's handle until its call ends. Evicting tables under four readers changed no verdict, also with `GOGC=1` (16,000 evictions).
- Limb 0 of a product has 5 * 19 high parts of at most 2^52 and 1 + 4 * 19 remainders of at most 2^50, so it is below 2^59. The widest sum, F of a doubling, has four products. The tests at the limb bounds pass.
- The register allocator frees no spill slot that a pending instruction reads, and stores follow the last read of an input.
- The wide base table is published only when complete. A short-lived command maps nothing: that takes 65 large tables or 4,096 groups. This was read, not measured.

## Slow replicas: ac5e280, 7d1cd55, 4c34b8f, 603f8d6

| Finding | Result |
|---|---|
| For 15 s after a failure to connect to a replica, a Writer ignored a slow replica's proposal of it. 26 of 300 runs of a test took up to 22 s instead of under 1 s. | Fixed: only a failed stream excludes a proposal. None of 300 failed. |
| A streamed upload ignored the node's credit. | Fixed. |
| A follower 150 ms from two close replicas is reported as slow, because the lag of signatures includes the round trip. | Known issue. Pings measure no round trip that could be subtracted. |

With all nodes 150 to 250 ms apart, or only the leader distant, no node was reported as slow and the leader stayed. With every link between nodes
limited to 7,500 bytes/s, one run reached term 7 within 6 s; whether slowness or silence caused those elections was not determined.
No conditional append failed with one or all nodes slow. An early stream's key and certificate chain are checked before anything is sent.

Not run: slowness beside nodes of c66c6c6, and the TypeScript client's move during a call.

## 1f6f8c3, c4026f9, ef43e2d

Read only, and no defect found. `ApplyBackfill` iterates over a map, but every order revokes the same grants at the same position.
