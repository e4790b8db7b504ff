# An overloaded link between the only majority stopped its shard

**Found by** an independent model-run test of combined faults, on real processes. 9733fbdfae7e has it too.

**Symptom.** One node was paused, and the others shared 1 Mbit/s. For 15 s, 200 writers offered twice that. A writer of small events then had no receipt for 39 to 60 s, long after the load had ended.
The link carried 5 to 7 MB for 1 MB of saved entries.

**Cause.** Several rules took a message that waited in a queue for a lost one, and each copy lengthened the queue.

| Rule | Fix | Longest gap with it and those above, one run |
|---|---|---|
| The leader stepped down after 1 s without an answer | [Its own fix](new-leader-steps-down-on-a-slow-link.md) | 60 s |
| A follower failed its forwarded entries after 2 s, and a leader repeated a probe with each heartbeat. A replica proposed a writer's resend again. | Over a late link those wait for a minute. The resend of an overdue entry is answered as unknown, without a copy. | 35 s |
| Each replica admitted 512 KiB of interactive entries, which is 4 s of that link | At a delay above 0.5 s it admits one second of its measured rate, and at least 64 KiB | Not measured; the shard stayed behind until 35 s after the load |
| A retransmission of TCP made the peer count as dead for a moment, after which the leader sent all unacknowledged entries again | Only a broken connection or a dropped frame does that | 10 s |

An independent model-run test then found gaps of 23 to 28 s in 3 of 10 runs, and a follower with a stalled disk that waited 9 to 18 s for an append that it had dropped.
Both came from guessing by lateness whether a probe was lost. A repeated probe now has no entries, and its answer shows that. The same test noted that a prepended revocation could count as a resend; only events do now.

That left gaps above 20 s in 2 of 12 runs. Each stall of TCP still made the follower fail its forwarded entries, and ignore the leader's appends as if a successor could be elected.
Without another live majority it now keeps the appends, which alone changed nothing (3 of 12). It also keeps the entries while the link was late and has lost no frame: 16 runs then had gaps of 4 to 16 s, with a median of 8.
Longer timeouts for shared bundles were tried and dropped. Their first 12 runs passed by chance, since no bundle is shared while the third node is down.

The simulated network has no retransmission timeouts, so only real processes showed the last cause.

**Tests.** `TestOnlyMajoritySavesAtTheRateOfItsOverloadedLink` had 75, 0 and 0 receipts in its three samples before. `TestResendOfAnOverdueEntryIsNotProposedAgain`, `TestRevocationIsProposedAgainWhileItsCopyIsOverdue`, `TestRepeatedProbeHasNoEntries`,
`TestFollowerWithoutAnotherMajorityKeepsTheAppendsOfALeaderThatSuspectsIt`, `TestForwardedBundleOutlastsAStallOfALateLink` and `TestAppendsAreRepeatedAfterALossButNotAfterSilence` cover one rule each.

**Still open.** At 384 kbit/s, an independent model-run test saw gaps of 16 to 17 s, where 9733fbdfae7e had over 45 s. [The trace](narrow-link-delays-receipts.md) found several causes.

**Cost.** Where every commit takes over a second, as with very slow disks, a replica admits only 64 KiB of interactive entries at a time. A leader keeps sending to a paused node, up to 16 MiB for each shard, until that connection ends after 3 s.
