# The promise check

## Problem

The simulation covers one replica's state machine. It cannot see the node's threads, files and connections, the
client or the views, and it judges with the product's own hashes. The promises need a check from outside.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who verifies the log? | The `verifier` package; a second implementation | The second, from docs/format.md and the standard library. It accepted real logs at its first run. `crypto/ed25519` costs it about 65 µs an entry (26 s of CPU for 399,488). |
| How is an append found after erasure? | By payload; by type | The type names the writer and the number, because it survives erasure. Keys and payloads follow from those, so a history takes about 55 bytes an append. |
| How is a delivery stored? | Each record's hash; a sum of fingerprints for each batch | The sum. The checker keeps prefix sums, so one comparison covers a batch. |
| How do recorders on several machines compare times? | Synchronized clocks; not at all | Not at all. View and key reads are checked by position, and real-time order within one recorder. |
| How are defects built in? | Switches in the product; one overlay for each; one overlay with an environment variable | The last: one extra build, whose run without a defect is the control. |
| How are unsynced writes dropped? | A file system in user space; a cache inside the overlay | The cache, which SIGKILL loses. It needs no privileges, but covers only the WAL. The storage package's own crash tests cover segments. |

## What failed

- The proxies first found a connection's process in `/proc/net/tcp`. One read took 29 ms on a busy machine, and each new
  connection during a partition needed one. Handshakes timed out, which caused more connections, until even the country
  without faults was unreachable. One `sock_diag` query for the one socket replaced it. The first guess, that the
  campaigns were only short of CPU, was at best half right.
- `client.Writer` leaves a paused leader before it resumes, so the overlap needs writers that stay. They use the append
  stream directly.
- The first test for the defect below passed, because every node wipes its WAL 10 s after it starts.
- With the race detector and the full load, a campaign had not ended after 8 minutes on 6 shared cores: the log grew faster
  than the faults ended. Race builds now run at an eighth of the load.

## Defects found

- Seeds 102 and 300: a node whose replica had moved away kept the shard's payloads in its WAL until the next wipe by age,
  while `compact` exited with 0. A removed replica now wipes the WAL. The check first scanned former replicas as soon as
  `compact` returned, which nothing promises. It now waits, and requires that they hold none of the shard's content.

## The paused leader at full size

`go test ./test/promises -v -run SuccessorsTerm -full-size -timeout 1h`, with nodes, writers and consumers on 8 cores of
a machine whose load average was about 70 for 32 cores:

| Measure | Result |
|---|---|
| Pauses | 20 |
| Saved by the writers that follow the leader | 3,964,830 entries, 39,784 a second |
| Entries waiting on the old leader's connections when it resumed | 23,984 to 30,742 |
| Time until a successor was known | 321 to 486 ms |
| Longest receipt gap | 2,105 ms; 445 ms in a run of 2 pauses that was not limited to 8 cores |
| Violations | 0 |

After 20,000 and 50,000 writers that each appended one entry, a node used 159 to 195 MiB and 187 to 197 MiB. A fixed
128 MiB allocation of `serve` accounts for most of its heap. A million writers were not run.

## Second review

A reviewer who wrote none of the tests judged the changes that followed failures.

| Change | Verdict |
|---|---|
| Former replicas and views are scanned later | As strict as the promise. Current replicas are still scanned as soon as `compact` returns, and other countries' nodes get no time. A former replica has 2 minutes where the deadline is an hour, and must hold no content at all. A view is scanned once, with no retry, after it has answered at a position past the tombstones. |
| `sock_diag` finds a connection's process | It makes the same decision as the `/proc` lookup, and the outage during "separate all nodes" shows that partitions hold. But any failed lookup counted as a client, whose bytes cross the partition. Now only `ENOENT` does, and another error fails the test. A kernel without `tcp_diag` skips the main campaign, which the guarantees now say. |
| Race builds at an eighth of the load | Normal builds kept every value. Race builds were weaker than intended: the append timeout grew to 6 s while an outage stayed 1 s, so an outage need not have caused any `refused` or `unknown` outcome. The outage now scales too, and the campaign requires both outcomes in every build. |
| In the same commit as the first, the paused-leader case stopped its pinned writers before it required receipts | Weaker than before. It again requires receipts while they send, and keeps the added 300 ms. |

The reviewer also listed the promises from the documents alone. These had no check, and have one now. The product passed each:

- Receipts and heads do not wait for a follower that is dead, paused or has a stalled disk. The test shows that they
  arrive during the fault; it measures no latency.
- A leader with a stalled disk hands over. The campaign required only receipts, not another leader.
- Snapshot downloads and view queries apply the allowlist; only `Read` and tails were checked.
- A running replica that is cut off stops serving at the erasure deadline; only a restarted one was checked.
- Logs and metrics hold no key or payload.

The README promised more than the product: erasure does not reach "every copy", and a key with `read` can take records
abroad unless there is an allowlist.

## The early-receipt build could have nothing to lose

Under the race detector on a busy machine, `TestCheckerCatchesReceiptsBeforeTheCommit` once found no lost receipt in the defective build, with 6 unknown outcomes. The likely cause: a leader stops proposing at two uncommitted entries, and if both had reached a follower before the partition, they are committed later and nothing is lost. The defective build now ignores that limit, so it acknowledges everything that arrives between the partition and its stepping down. The scenario and the assertions are unchanged.

Second review: sound. The substitution changes only the defective build, the correct build still has to pass the same
scenario, and the test still requires a lost receipt. The cause of the one failure remains a guess.

## The check after the speed changes and the refactoring

The 32-core machine had a load average of 150 to 200 during these runs, so their times say little. A seed runs both
campaigns: 23 process, network and storage faults, and 6 disk failures.

| Commit | Run | Result |
|---|---|---|
| fa18259 | Seeds 9001, 9002, 9005, 9006, 9009, 9010 and 9014 at 150 appends/s; 9003, 9004, 9007 and 9008 at 1,000 | 10 passed, and **9005 failed**: see below |
| fa18259 | Seed 9200 with the race detector | Passed, with `refused` and `unknown` outcomes |
| fa18259 | The paused leader at full size, on 12 cores | No violation in 20 pauses and 2,988,965 receipts at 40,123 a second. A successor led after 323 to 519 ms, 24,433 to 29,914 entries waited on the old leader, and the longest receipt gap was 1,094 ms. |
| fa18259 | Simulation, `-first-seed 91000001 -seed-count 10000` | No violation in 813,883 positions, 56,372 leaders, 35,899 lost or old disks and 3,223 recoveries |
| 77f9696, with the fix | Seeds 9005, and 9101 to 9111, at 150 appends/s | All 12 passed |

The fix touches only the client's registry update. The full-size case, the race build and the simulation were not repeated after it.

### Seed 9005: a move that never finished

The replicas completed the move within a second, and the shard kept saving appends. But the operator's call never
appended the second registry entry, and timed out after 2 minutes.

After `Configure`, the client fetches the registry up to the new entry. Each attempt read from the end of the client's
copy. If the background update had fetched that entry meanwhile, the attempt asked for the one after it, and waited
until its caller's deadline while it held the update lock. An attempt now returns at once if the copy has reached its position.

The failed run left no stack, and a seed does not fix the scheduling, so the cause was confirmed by widening the window.
With a 700 ms sleep before the attempts, the old code hung in `Configure` at the first move, and the new code passed.
The first guess, that the registry's leader had stopped taking appends, had no support in the nodes' logs. The campaign
now logs why a move is repeated.

## The check after gateways, placeholders and the new relay tree

A checker that wrote none of the code listed the promises from the requirements and the documents again, and compared them with the tests.

| New since the last check | What checked it | Gap, and what was done |
|---|---|---|
| Followers forward appends | Two process tests and unit tests | No recorded history had `max_leader_streams`. The run below and a new campaign do. |
| A majority confirms heads | Every recorder compares each confirmed head with its latest receipt | None |
| Placeholder voters | The simulation only | No process test had over three replicas. The run below and the new campaign lose two of five disks at once. Seven replicas are still only simulated. |
| The relay tree and standbys | Unit tests; the campaign's two views share a machine | The run below has six views on six machines, and 40 s above the standby threshold. No campaign reaches it. |
| The segment format | Crash tests of the storage package; the campaign's corrupted and truncated segments | The campaign's power loss covers only the WAL. The run below drops unsynced writes of every file. |

The documents called a receipt "the leader's word". Through a gateway it is a follower's too, which they now say.

### On 13 machines

Commit `1377e30`, on 24 cores for about 8 minutes in all: 5 nodes, 6 attesting views, and 2 machines of recorders. `nl/rtm` and
the registry had 5 replicas, and two more shards had 3. `max_leader_streams` was 2, with 18 writers on each shard, and the nodes'
metrics showed append streams on followers. The load was 3,000 appends/s for 340 s, with erasure, compaction, checkpoints and
forged entries. For 40 s, one shard also took 500 appends/s of 10 kB. Append timeouts were 2, 3 and 10 s. A start after a power loss had no restart marker.

| Second | Fault | Longest receipt gap of a writer that could reach a majority |
|---|---|---|
| 8 | Power loss on the leader of `nl/rtm`, for 3 s | Under 0.7 s; 0.7 s when it took the shard back |
| 22 | Power loss on all nodes, for 3 s | 4.5 s, with the outage |
| 42, 56 | Two nodes cut off from three for 6 s, first together with a recorder | 0.8 s |
| 70, 84 | One-way partitions of 6 s, the second also of a recorder | 0.9 s |
| 98 | All five nodes apart, for 12 s | 12.9 s, with the outage |
| 120 | One disk capped at 10 operations a second, for 12 s | Under 0.7 s |
| 140 to 155 | Leaders paused for 0.7, 0.7 and 3 s | 0.7 s |
| 161 | A leader stopped with SIGTERM, and restarted | Under 0.7 s |
| 168 | Two of five disks wiped at once | Under 0.7 s |
| 194 to 214 | One view paused, one without power, two cut off, during the large entries | Under 0.7 s |
| 226 | Two machines destroyed at once, and replaced with empty disks 71 s later | 0.8 s |
| 298 | The leader of `nl/rtm` paused for 1 s while both joined, with three of five replicas and a placeholder voting | 1.3 s |

| Checked | Count |
|---|---|
| Appends saved, refused, unknown | 1,016,172; 25,670; 1,775 |
| Deliveries | 16,189,668 |
| Heads, view reads, key reads, compared digests | 20,292; 57,133; 9,681; 956 |
| Forged entries, erased events, checkpoints | 5,066; 77,537; 190 |
| **Violations** | **0** |

- The gaps come from the recorded times, since `promisecheck` does not know when a fault happens. So does this: no append
  was both sent and saved while the nodes were apart or without power.
- The replaced nodes voted in every shard 31 s after their start. The slowest had 200 MB of large entries to copy, on 2 cores.
- During the large entries, a view had 1.5 to 1.6 connections to other views on average, and 1.0 before. That suggests standbys,
  but no metric counts them.
- The gap of 0.7 s at a planned handover is longer than its election, which took 0.2 s. The cause was not investigated.
- One defect, in a message: a replica with an empty disk and no leader advised to "start or reconnect a majority of nodes []".
  It now takes the names from the registry.
- Not checked: `residency`, and erasure in the nodes' files.

### The campaign with five replicas

`TestPromisesHoldWithFiveReplicasAndGateways` keeps those cases on one machine: `max_leader_streams` is 1, and its 12 faults include two
wiped disks and two old images at once. Seeds 1 to 4 passed with one round, 5 to 8 with three, and seed 1 with the race detector.

## The check after replicas stopped waiting for their own disk

A checker that wrote none of the code listed the promises again. The guarantees still name the same 13, and these
claims are new or rest on new code ([leader-disk.md](../decisions/leader-disk.md)):

| Claim | What the runs below did |
|---|---|
| A receipt survives the power loss of the leader, or of all nodes, although the leader's own disk lacks the entry | Power losses with 0.9 to 3.4 MB waiting for the leader's log |
| A reader that was served by a replica which then loses those records sees no fork or gap | Consumers tailed every replica. One follower had applied position 128,029 before a power loss, and only 119,350 just after its start. |
| A replica restarts with its store synced ahead of its log | Possible in every crash with a slow disk, but nothing outside the node shows that state. Only the simulation is known to reach it. |
| A node whose log completes no write for 1 s gives up its leaderships | Every handover from a slow disk came from this rule. |
| A leader whose disk trails and delays receipts for 1 s hands over | Never triggered: at 40 operations a second, the leader kept its shard and no receipt gap reached 150 ms. |
| A dead or slow follower delays no receipt or head | Measured in the second run |
| With 4 replicas, a malicious leader forks nothing unless an honest replica also crashes | Not checked |

Both runs used commit `c597bac` on four virtual machines of 4 cores: three nodes, and one for all clients and views. The round trip
was at least 2 ms, through tunnels that use the machines' own cores. A disk limit of 10 operations a second makes a sync take about 1 s.

### Recorded faults

Three shards took 1,000 appends/s each for 344 s, with erasure, compaction, checkpoints, forged entries and two attesting views. Two
recorders had append timeouts of 2 and 10 s. Each node was the preferred leader of one shard, so a fault on a leader also hit a follower of the
others. A start after a power loss had no restart marker. Gaps are times between two receipts of one recorder and shard, and include the outage.

| Second | Fault | Longest receipt gap |
|---|---|---|
| 13 | Power loss on a leader, for 3 s | 0.44 s |
| 24 | Power loss on all nodes, for 3 s | 3.8 s |
| 36 | A leader cut off from its peers, for 5 s | 0.42 s |
| 47 | A leader and the clients cut off from the majority, for 5 s | 6.3 s |
| 58, 69 | One-way partitions of 5 s: a leader is not heard, then hears nothing | 0.44 s, 0.62 s |
| 80 | All nodes apart, for 5 s | 5.4 s |
| 94, 101 | Leaders paused for 0.7 and 3 s | 0.43 s |
| 110 | A leader's disk at 10 operations a second, for 10 s. It handed over after 1.8 s. | Under 0.15 s |
| 123 | The same on a node that led nothing, and its power loss 8 s later | Under 0.15 s |
| 155 | A leader's disk at 10, and its power loss 1 s later, while it still led | 0.41 s |
| 166 | A leader's disk at 40, and its power loss 10 s later, while it still led | 0.45 s |
| 187 | A leader's disk at 10, and 1 s later a power loss on all nodes, for 3 s | 4.2 s |
| 200 | A leader's disk at 40, and 8 s later the same | 4.1 s |
| 220 | A leader's disk at 10, a handover, and 8 s later the same | 4.1 s |
| 240 | A leader's disk at 40; its process killed 8 s later, and restarted on the slow disk | 0.36 s |
| 262 | One disk at 10; 4 s later a power loss on another node, which stopped the receipts; 4 s later on all, for 3 s | 8.0 s |
| 286 | A leader's machine destroyed, and replaced with an empty disk 37 s later. It voted in every shard 3.9 s after its start. | 0.36 s |
| 334 | Power loss on another leader, for 4 s, so that the majority needed the new machine | 0.42 s |

| Checked | Count |
|---|---|
| Appends saved, refused, unknown | 1,000,437; 22,901; 9,615 |
| Deliveries | 9,708,424 |
| Heads, view reads, key reads, compared digests | 27,872; 29,087; 13,498; 205 |
| Forged entries, erased events, checkpoints | 3,382; 75,326; 127 |
| **Violations** | **0** |

- The cluster recovered from every fault by itself. No node discarded its log or logged an error.
- Only the recorder with the 2 s timeout had `refused` or `unknown` outcomes, and only around the times without a reachable, working majority.
- Five more gaps, of 0.16 to 0.22 s, came between the faults.
- At second 262, the shards had a live majority for 4 s, but one of its two disks was slow, and they issued no receipt in that time.
- Not checked: `residency`, erasure in the nodes' files, and `majority-only` beyond these gaps.

### Does a faulty follower move p99?

```sh
chainlog bench plan hosts.json run --shard-count 1 --rate 10000 --writers 200 --views 2 --warmup 5s --duration 115s --sample-rate 10000
```

From second 10, every 10 s, a follower had one fault for 5 s. Each kind ran three times, twice on one follower and once on the other.
From second 102, the leader's disk was limited for 8 s. The table has the median and the worst of the per-second p99, in ms.

| Fault | Seconds | Ack, median | Ack, worst | Visible, median | Visible, worst |
|---|---|---|---|---|---|
| None, before second 102 | 57 | 14.4 | 64.8 | 18.9 | 148 |
| A follower sends 100 ms late | 15 | 17.3 | 55.1 | 21.2 | 274 |
| A follower's disk at 10 operations a second | 15 | 15.7 | 55.1 | 20.8 | 326 |
| A follower is killed | 15 | 13.6 | 39.0 | 21.7 | 159 |
| The leader's disk at 10 operations a second | 8 | 65.5 | 113 | 124 | 1,499 |

The run had no error and no violation in 1,188,200 checked receipts, and its longest receipt gap was 58 ms. Over all 115 s, ack p99
was 54.5 ms and visible p99 750 ms. It is one run, and the clients' and the leader's machines were over 80% busy.

- A faulty follower moved the median ack p99 by 3 ms at most. The first 10 s, before any fault, had a median of 18.2 ms, so that is within
  the run's drift. The worst seconds without a fault were those in which a killed follower restarted.
- Twice the delayed follower was the views' source. Visible p99 was 235 and 274 ms in the first second, and then they changed source.
  No follower was the source when its disk was limited or it was killed, so those cases are not measured. The 326 ms are unexplained.
- A follower with a slow disk stopped applying after about 2.5 s, with 16 to 17 MB waiting for its log. That matches the leader's
  16 MiB of unacknowledged messages, so a follower does not get the 64 MiB ahead that a leader can.
- The leader handed over 2.0 s after the limit began, because its log had completed no write for 1.2 s. The election took 10 ms. It was
  the views' source, and they stayed for about 1.5 s after it had stopped applying, which explains the 1,499 ms.
- **Open:** once its disk was fast again, the former leader caught up at only about 6,700 entries a second, less than the load. Its lag
  was about 73,000 when the load ended 5 s later, and it needed 11 s more, at the same rate. Its log made about 6 syncs a second, of
  about 1 MiB each, with nothing waiting, so its disk was not the limit. Killed followers had caught up within 2 s of their start, from the
  first leader. From the handover to the end, the per-second ack p50 was 18 to 42 ms, against about 8 ms before. The cause of both is
  unknown: it may be the new leader's sending, or its machine and links, which carried a leader's traffic only in this period.

## The repeat at `9abb26d`

One change to the log's spare files followed that check, so the authors repeated a shorter one: 3 nodes of 2 cores, 3,000 appends/s on 3 shards for
170 s, without views. It had power loss on one node and on all, a partition and a one-way one, power loss on a node with a slow disk, and a replaced
machine. 510,315 receipts and 4,184,771 deliveries had no violation. The longest receipt gap was 4.0 s, with 3 s of outage.

The paused leader, 20 times at 40,133 appends/s, gave 888,947 receipts on one chain and a longest gap of 761 ms. `TestRandomFaults` passed seeds 900001
to 1000000 at `c597bac`, whose replica code is the same.
