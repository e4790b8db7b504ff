# An overloaded narrow link delays a small event's receipt (open)

**Found by** an independent model-run test of combined faults, on real processes.

**Symptom.** One node was paused, and the others shared 384 kbit/s with a queue of 15 KB. For 15 s, 200 writers offered 2.5 times that. A writer of small events had no receipt for 9, 17, 18 and 40 s in four runs.

**Cause.** A build that counted each kind of message showed five. The changes were tried cumulatively, six runs each, on a busy machine.

| Cause | Change | Longest gaps, s |
|---|---|---|
| Each retransmission timeout makes the peer count as dead. The leader then checks its quorum after 1 s, steps down, and all entries cross the link again. | Count a connected node with a recently late link as alive | 16 to 28 |
| [A follower ignored refusals](follower-ignored-a-refusal-in-a-stall.md) | Its fix | 10 to 21 |
| In a stall the leader refuses bundles that have just crossed the link. | Keep them queued | 9 to 28 |
| An append that names a follower's own bundle arrives after that has left its cache. The fetch is late too, so it drops that append and rejects all later ones. | Look the bundle up among the pending ones | 7 to 23 |
| Each replica admits 512 KiB before its first slow sample, and 64 KiB afterwards. A follower's entry needs four crossings, each behind seconds of the others' entries. | Half a second of the rate, and at least 16 KiB | 9 to 17 |

Only the second change was kept. The first, third and fourth had no effect that six runs could show, and touch elections and refusals. The last would limit a shard with very slow disks to a quarter of its rate, and leaves the first 512 KiB.

**Direction of a fix.** Admit by the bytes that wait in the connection, and let acknowledgements and signatures pass queued entries.

**Test.** `TestSmallEventGetsItsReceiptOverAnOverloadedNarrowLink` is expected to fail, with 36 to 40 s. It shows the last cause; the simulated network has no retransmissions.
