# The restart rule

## Problem

Raft assumes that a replica never forgets a synced write. Disks get wiped, restored from images and
corrupted. A replica that has forgotten an acknowledgement can elect a lagging peer, and one that has
forgotten a vote can elect a second leader in the same term. Either loses receipts. The process cannot
tell from the disk alone, because an old image is a perfectly consistent disk.

## The rule

A marker on a tmpfs names the WAL's last sync. It survives the process but not a reboot. The node keeps a
random *disk epoch* and replaces it whenever the marker does not vouch for the WAL. Every WAL record of a
replica carries the epoch under which that replica was last confirmed.

| Finding at start | State | What happens |
|---|---|---|
| The records carry the node's epoch | current | The replica joins at once. |
| They carry another epoch | unconfirmed | It steps no Raft message and serves nothing until it is confirmed. |
| A corrupt or rolled-back WAL | stale | It keeps the rest of its log for `recover`, until a leader's is as recent; see [last-copy.md](../decisions/last-copy.md). |
| No records, or a gap between storage and the WAL | stale | It takes a new Raft ID, keeps its verified records, and is added as a learner. |

**Confirmation.** The replica queries, with a fresh nonce, every *required voter*: the voters of the
newest membership that any answer has applied, the voters that a pending change in any answer would add,
and the voter that the last change removed. An answer counts only if it comes from that very Raft ID.
Unconfirmed peers answer, so a cluster resumes by itself after a power loss. Then the replica durably

1. raises its term to the highest reported, and treats that term's vote as used;
2. stores the most recent log of a voter as its *floor*. Until its own log is as recent it does not
   campaign, does not serve, and votes only for logs at or above the floor.

Every heartbeat carries the index and term that the leader counts as acknowledged. A replica that lacks
that entry is stale, because the library never lowers a follower's match index.

If a required voter stays silent for a second, the replica asks the leader to remove it, and takes a new Raft
ID once that is committed. That keeps five or seven replicas self-healing with one node down.

**Why it is safe.** Whatever the replica has forgotten, it did for some candidate or leader, which had
made that term durable before it sent anything. That node is a required voter, so the new term covers the
forgotten votes and its log bounds the forgotten acknowledgements. If the membership has changed, the
change is in the log of a majority of the previous voters, so following answers reaches the newest one.

**Founding and recovery** both start a *generation*: one replica becomes the only voter under a new Raft ID
and the others join as learners. Appends wait until a majority of the replica set votes, with a large enough quorum. A shard is founded
only when every node of its only replica set holds nothing and one of them has had an intact disk since
before the shard was created. `recover` needs a majority of nodes to answer, runs on the most recent log,
and first freezes the others, durably, so that the old generation cannot resume behind its back.

**A new generation is provisional** until a membership change gives it enough voters for a receipt. Nobody but
its founder need know its number, so that number orders nothing. Instead:

- It takes no proposal, and in every comparison it ranks as its *origin*: the log that it started from.
- A replica gives up its log for a provisional leader only if the origin covers every receipt that it may hold.
- A provisional leader that hears of a more recent log, and a provisional voter that restarts or sees a node
  reconnect, become unconfirmed. They resume once the whole placement has answered and holds nothing more recent.

By the time a generation issues a receipt, a majority knows its number, so the next founder draws a higher one.

**No quorum fits on a minority of the replica set.** The argument above needs one intact disk in every quorum. Raft
counts a quorum in voters, but the disks that may be lost are counted in nodes of the set, and after a founding, a
`recover` or lost disks, fewer nodes vote. So the invariant is: *in a membership that takes proposals, every Raft
quorum covers more distinct nodes than any minority of the set.* It holds for commits, elections and membership changes
alike, because the library's own quorum enforces it:

- Where the replicas that vote are too few, the leader adds a *placeholder*: a voter that belongs to no node and never
  answers. Three replicas of five get one, for a quorum of 3 of 4. Four of seven get two, for 4 of 6.
- A generation stays provisional until the invariant holds. No later removal or promotion may break it, so a placeholder
  is added before a replaced voter leaves, and removed after the next promotion.
- A node with two voting Raft IDs counts once.
- A provisional generation does have smaller quorums, which can be rolled back as a whole. So if two of its voters are
  unconfirmed together, they do not resume it: once every node has answered, the one with the lowest Raft ID starts another.

With three replicas no placeholder is ever needed, since two voters already have a quorum of two.

## Options that failed

Seeds refer to the simulation as it was at the time.

| Option | What broke it |
|---|---|
| Ask only enough peers to intersect every majority (3 of 4 with five replicas) | The forgotten message is still at the leader and can complete a majority *after* those peers have answered. `TestForgottenAcknowledgementCannotCompleteALostMajority` loses a receipt under this rule. With three replicas both rules ask both peers. |
| Take the match index from the leader's answer | An acknowledgement in flight raises it later. A heartbeat then commits whatever the old image holds at that index. |
| Take the floor from every answer, learners included | A leader replicates before its own fsync, so after a power loss a learner can hold the most recent log. It cannot campaign, and nobody else may. Found by the 10th random seed. The floor now comes from voters, and a leader appends nothing while a membership change is pending, so whoever acknowledges as a voter knows that it is one. |
| Keep the floor until the log reaches it | The entries behind it may never commit and vanish from every log. A later complete set of answers replaces it. |
| A marker that holds a sequence number | A restored image resets the marker to a lower number, after which a *second* image from the old history passes. Found at seed 4,798, in the simulation's model of the marker. The WAL's marker holds a random token of the last sync. |
| Give up the Raft ID as soon as the leader has removed it | Other rebooted replicas still needed that ID's answer, and the shard asked for `recover` with all disks intact. Found at seed 2,514. |
| Give up the Raft ID when a leader says that it has a majority without it | The leader rebooted a moment later and needed that ID's answer. Found at seed 60,025. The replica now waits until its removal is committed. |
| Add a removed Raft ID again | Its acknowledgements from before the removal were still in flight, and got a deleted replica promoted. Found at seed 37,407. |
| Learn commits only from a leader | Of two voters, the removed one knew of its removal and had the longer log; the other did not know and needed its vote. Found at seed 9,820. Reports now carry the commit index. |
| Promote a learner as soon as its log is close | It had not applied its own addition, so a delayed report convinced it that it was removed, after it had become a voter. Found at seed 6,562. |
| Treat a sole voter like any other | Its image from just after the founding lists no peer. It learned a floor, restarted, and lowered the floor again with no answer at all: a fork, at seed 103 of a later run. A sole voter now needs answers from the whole placement, never lowers its floor, and confirms by starting a generation. |
| Freeze without remembering who asked | A frozen learner confirmed itself from the old voters every 50 ms, and the recovery never finished. Found at seed 1,116. |
| Order generations by their number, taken from the founder's clock | A founder whose clock was ten years ahead started a generation that no peer heard of, and lost its disk. The shard was founded again under a lower number and issued receipts. An image of the first disk then confirmed itself as the later generation, and both peers gave up their logs for it: lost receipts, with one wrong clock and one old disk. Found at seed 325,111. Two runs of `recover` do the same with no damaged disk. |
| Number a generation one above the highest known | After one clock in the future, the clock no longer separates numbers, and two founders drew the same. Found in 13 of the first 800 seeds that run `recover` during faults. The low 30 bits are now random. |
| Let a provisional leader wait for joiners without limit | Cut off before any peer heard of it, it later admits a wiped node of the generation that replaced it. Found by reading; `TestAbandonedGenerationDoesNotResumeWithAWipedNode`. |
| Take log time from each voter's last ping | A node under two Raft IDs counted twice, and a dead node's reading outlived the correction of its clock. Found by reading. Each live node now counts once. |
| Ask only the voters while just three of five replicas vote | Two of them committed the fourth's promotion and were both rolled back, which is a minority of the set. The three confirmed each other without the fourth, which held the receipts. Found at seed 626,917. The whole placement must now answer while a majority of the voters is a minority of the set. |
| Only that, with a quorum of two among three voters of five | Two voters committed entries, issued their receipts and were both rolled back. Every node answered, but none held the entries: a fork, at seed 734,113. No rule for restarts can repair an entry whose every copy is lost, so the quorum itself had to grow. |
| Resume a provisional generation whenever the whole placement has answered | Its two voters, of a set of six, were both rolled back and forgot a term that no other node had heard of. That term then had a second leader. Found at seed 4,383 of `TestRandomFaultsWhileReplicasJoin`. |
| Take appends only once four of five replicas vote, or six of seven | Not built. It is safe, but `recover` on a bare majority would never resume, and a registry in that state could not change its own replica set. |
| Hold back commits in the leader until a majority of the set has acknowledged | Not built. Two of five could still elect a leader and both forget the term, and it would have to filter match indexes inside the Raft library. |
| Found a shard with a majority of empty replicas | One wiped replica and one that never started are a majority. |
| Fixed Raft IDs for the first members | A wiped founder cannot know whether it has used its ID. |

Crash vectors (each message lists the restarts that its sender knows of) would let five replicas confirm
with three answers. They would have to filter votes and match indexes inside the Raft library, and gain only
the case where two of five nodes reboot while a third is down, so they were not built.

## Costs and limits

The `recover-*.md` entries have since narrowed the limits of `recover` in this list.

- With three replicas, a reboot while a peer is down waits for that peer or for `recover`. A restarted
  process does not wait. `TrustDisk` removes the wait, and with it the protection against old images.
- A lost disk followed by a reboot of another replica, before the leader has removed the lost Raft ID,
  needs `recover`. The leader therefore removes a replaced voter first and adds its successor afterwards.
- A new shard needs all its nodes once.
- If a node reconnects, or the founder restarts, before a recovered shard takes appends, the shard waits for all its
  nodes or for another `recover`. Until the others have copied its log, the founder may hold the only copy.
- If `recover` reaches no node that knows the newest generation, only the clocks order the two. A node that returns
  with the higher number then stays outside the shard until its disk is replaced.
- One or two replicas tolerate no lost disk.
- While only a bare majority of the set votes, appends need every voter, and a lost disk among them needs `recover`. That
  was always so for two voters of three. Three of five used to carry on with two, which is what lost receipts.
- Nothing in the cluster notices if, after a reboot, a majority returns from old images, or one node returns
  from an image of a time when it was the only replica. Consumers that hold a newer head do.

## Evidence

`internal/simulation` runs the real `Replica`, `Applier`, `HeadCollector` and `Monitor` on 1 to 7 replicas
under loss, duplication, reordering, one-way partitions, pauses, disk stalls, kills, power losses, wrong
clocks and replica set changes, with lost, corrupt or old disks on a minority at a time. After each fault
phase it requires progress, and accepts a request for `recover` only if a disk was damaged.

At commit 15414f8, `go test ./internal/simulation -run 'TestRandomFaults$' -seed-count 100000 -timeout 0` passed
in 2.2 core-hours: 8.2 million positions, 560,048 leaders, 354,863 lost or old disks, 178,223 replica sets and
32,693 runs of `recover`. Earlier long runs found the faults in the table above, some of them in one seed of tens
of thousands, so rarer ones may remain.

At commit cc63967, seed 325111 of 100,000 failed the progress check: after `recover`, Raft committed entries but the
applied position stayed at 5. A wrong guess: that a timestamp ten years ahead had expired the grants. The checker
rejects such a timestamp, and none occurred. Receipts had been lost, as the table above describes, so every later
entry had a sequence gap. Four in ten seeds now concentrate on that region: a wrong clock from the start, images of
founders, and `recover` during the faults, twice in a row with different majorities. With these,
seeds 400001 to 415000, 500001 to 532000 and 600001 to 630000 had one failure, seed 626917 above.

At commit 0bd4481, seeds 700001 to 800000 had one failure, seed 734113 above. A wrong guess: that the fix for seed
626917 had closed that region. It changed who must answer, and left quorums of two among five.
`TestRandomFaultsWhileReplicasJoin` now concentrates there: 5 to 7 replicas, a minority kept from voting after a
founding, a `recover` or wiped disks, and rollbacks of the leader together with other voters, within the same limit on
damaged disks.

| Code | Seeds of that test | Result |
|---|---|---|
| Before placeholders | 1 to 200 | 2 forks, the first at seed 2, and 8 runs without progress |
| With placeholders | 1 to 7,200 | Two leaders in one term, at seed 4,383 |
| Also replacing a provisional generation | 1 to 8,000 | No failure in 68,223 lost or old disks and 7,528 runs of `recover` |

With both changes, seeds 730001 to 740000 of `TestRandomFaults` pass too.

Each clause was removed in turn to see that a test notices:

| Removed | Fails |
|---|---|
| The whole rule | random seeds (`TestRandomFaultsDetectRemovedRestartRule`) |
| The fsync | random seeds (`TestRandomFaultsDetectMissingFsync`) |
| Acknowledging only after the sync | random seeds, `TestPowerLossOnAllNodesKeepsEveryReceipt` |
| Holding messages until the term is durable | `TestCandidateWithStalledDiskDoesNotWin` |
| The floor | `TestConfirmedReplicaDoesNotCampaignOrVoteBelowItsFloor` |
| Raising the term | `TestDeposedLeaderGetsNoAcknowledgementFromRolledBackVoter` |
| Using up the vote | `TestRolledBackVoterDoesNotVoteTwiceInATerm` |
| Following newer memberships | `TestOldImageWaitsForVotersThatWereAddedSince` |
| Asking pending voters | `TestOldImageWaitsForAVoterWhosePromotionNoPeerHasApplied` |
| Asking the removed voter | `TestRebootedReplicaWaitsForAVoterThatMayNotKnowOfItsRemoval` |
| The term check in heartbeats | `TestRolledBackLogWithOtherEntriesIsNotCommittedByHeartbeat` |
| Placeholders and the size of the quorum | random seeds (`TestRandomFaultsWhileReplicasJoin`), `TestRollbackOfAMajorityOfTheVotersLosesNoReceipt` |
| Replacing a provisional generation | `TestProvisionalVotersThatAreBothRolledBackDoNotRepeatATerm` |
| Ignoring answers under a new Raft ID | `TestRecoverResumesShardAfterRebootWithCorruptWAL` |

A wrong guess: that random seeds would find these by themselves. In 400 seeds they showed a safety violation
for none of the single clauses from the floor down. Each needs three or four faults in a fixed order within
milliseconds, so each has a scripted test.

At `3ac6465`, seeds 800001 to 900000 of `TestRandomFaults` passed. The full-size paused-leader case passed there too: 20 pauses at
40,301 appends/s, 932,652 receipts, and a longest receipt gap of 927 ms while the old leader was offered the full rate as well.
