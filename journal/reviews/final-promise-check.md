# Final promise check

Model-reviewed, by a model that wrote none of the product before this check. It recorded what clients sent and got while real processes failed under load,
and checked the record with [the promise check](../../test/promises/README.md). A second recorder and checker, written earlier and not in this repository, ran too.

No completed run forked a chain, served a wrong row or kept erased content, and none lost a receipt through the failure of a minority. Two defects of availability were found and fixed.
**A lossy recovery gave up 2 receipts at or below the position that it named**; that position is now corrected. One finding is open: **two runs failed `progress`** for an unknown reason. The machine was shared, with a load average of 100 to 200 on 16 to 32 cores, and several runs did not finish.

## Promises and checks

The names are those of [the guarantees](../../docs/reference/guarantees.md). The first nine rows are the customer's promises.

| Promise | Check against the final log |
|---|---|
| A receipt keeps its position through any minority of failures (`durable-receipt`) | Each receipt's position and chain hash; each replica's files hold every event that is not erased. |
| One order without gaps or forks (`single-order`) | Every delivery of every consumer, each signed head and each key's history is a part of that log. |
| No majority, no receipt, while other shards continue (`majority-only`, `progress`) | No append is sent and saved inside an outage. Every writer of each other shard saves meanwhile, and all do afterwards. |
| Forged or unauthorized entries never count (`authority`) | Signatures and grants are recomputed; forgeries are in no log. |
| Every event verifies against a signed chain (`verified-chain`) | Chain hashes, Merkle roots and head signatures are recomputed. |
| A read reflects its minimum position (`read-your-writes`, `exact-views`) | Each row and row count is recomputed at the answer's position; digests of running, replayed and restored views are equal. |
| Erased content is gone (`erasure`) | A search of the files of nodes and views, now also of the views' shared memory. Each stub has a tombstone. |
| The chain verifies from any checkpoint (`checkpoints`) | A consumer starts at each one after compaction. |
| Records stay in their country (`residency`) | A search of another country's nodes. |
| `exactly-once`, `real-time-order`, `conditions` | Each outcome, the order of receipts, and each condition. |
| A port opens under its writers | Each entry is in one of the two shards, in call order, and none is in the country's shard after the split. |
| A recovery loses only what it names | Its epoch has that position as its base. Every earlier observation up to there, and every later one, holds while the lost node returns. |
| A revocation reaches the whole country | Also if one shard had no majority, or a port was opening: no shard ends with a live grant of the key, or saves a later entry. |
| A resend through another replica changes no outcome | `exactly-once`, while a node or its link to the clients stalls repeatedly. The resends themselves are not counted. |
| A killed view attaches to correct rows | `exact-views` after kills at random times; the test requires that views attached. |
| `read-own` gives a key's own events and no others | Each disclosed position has the key's or its scanner's grant; ranges are complete; consumers, searches and `GetShipment` disclose nothing else. |
| No tombstone covers a held key | Holds are replayed, inherited ones too, while the load tries to erase each held key. |
| Retention erases nothing early, and all that is due | Each target's age by the log's time; each swept event is erased or held; the sweep passes a given head. |
| c66c6c6 upgrades one node at a time | All of the above, with that commit's client as the load while versions are mixed. |

`TestCheckerCatchesMutatedPortsHoldsRetentionAndOwnReads` alters a real history in 14 ways, and requires the message of the new rule for each.
The upgrade, resends and attached rows add no rule; `TestCheckerCatchesMutatedHistories` covers theirs.

## Runs

The faults were kills, pauses, reboots, partitions, power loss, failed syncs, stalled and full disks, and empty, old or damaged disks. One fault of this repository's campaigns can be several of these.
Run A had c92055f with the checks of 48dc783. Run B had 48dc783 with the fix of 0b0a775. Run C repeated two failed jobs of run B at 5308fca, to trace them.

| Campaign | Run | Receipts | Faults | Result |
|---|---|---|---|---|
| Rolling upgrade, then ports, revocations and retention | A | 72,416 | 36 | No violation. It checked 32,425 retention targets, 435 entries across a split and 51 holds. |
| Four lossy recoveries | A | 65,397 | 12 | No violation. The recoveries gave up 3,727 further receipts. |
| Second checker, two countries | A | 49,838 | 52 | 7 false refusals, fixed by 0b0a775. |
| Disk failures and power loss | B | 109,992 | 24 | No violation. |
| Operators' changes | B | 312,743 | 26 | No violation. It checked 29,511 retention targets, 633 entries after a split, 136 holds and 85,448 own records. |
| Five replicas with gateways | B | 36,558 | 24 | No violation. |
| A failing object store | B | 18,144 | 19 | No violation. |
| A paused leader, cancelled moves, sole copies | B | 9,758 | 4, and directed ones | No violation. |
| Rolling upgrade, then ports, revocations and retention | C | 40,216 | 36 | No violation. |
| Four lossy recoveries | C | 20,315 | 12 | 2 violations of `durable-receipt`; see below. |
| Second checker, two countries | B | 45,346 | 31 | No violation. |
| Second checker, faults of a minority | B | 34,835 | 21 | No violation. |
| Operators' changes with another seed; lossy recoveries | B | | 32; 9 | Failed `progress`, so their histories were not checked. |
| Rolling upgrade | B | | 24 | Aborted: a paused node ended without a log line. The test sent it no fatal signal, and the kernel counted no out-of-memory kill. Not explained. |
| Seeded faults; operators' changes | A and B; A | | | Exceeded the test's timeout of 9 or 15 minutes while still advancing. |

Before those, on a less loaded machine, the seeded faults passed once at a6ba20c, and the operators' changes once at bed5d74 without retention (12,024 receipts, 6 faults, 12 attached starts).
In run B, the checker also caught every altered history and defective build.

## Findings

- **A lost node that returned stopped healthy consumers** with `fork_detected`. Fixed by 8aae113; see [recovery epochs](../decisions/recovery-epochs.md).
- **A Writer refused entries over a second after a grant's receipt.** It counted the age of its known grants from a late response. The cause was found by reading; a test reproduces it. Fixed by 0b0a775.
- **A lossy recovery named too high a position.** Two of three replicas were lost. The third had applied position 11,940, and `recover --lost-node` continued from its log.
  The receipts of positions 11,945 and 11,946 are not in the final log, although the named position was not below them. The likely cause is that this log ended in uncommitted entries,
  which the other two had overwritten after an election. The histories were not kept, but a simulation reproduces that. `recover` now names [the last committed position](../decisions/recovery-epochs.md#the-bound-of-a-loss) as the bound of the loss.
  It happened in 1 of the 11 recoveries whose histories were checked with an accepted loss. The check now uses that bound.
- **Open: a writer without progress.** With one of three replicas down and a healthy leader, a Writer with a timeout of 750 ms saved nothing newly sent for 120 s, while its shard saved 250 to 315 entries a second.
  It happened in two clusters within the same minutes, at a load average near 200. That suggests a lack of CPU, but does not rule out starvation by the credit scheme.
  It did not recur in run C, at a load average near 100. To decide, run `go test ./test/promises -long -run AcrossRecoveries -seed 21 -rounds 4 -rate 300 -timeout 20m` on idle cores.
  A [later review](main-path-speedups.md#a-writer-without-progress) ran it, and found a likely cause in the Writer's window.

The second checker needed three changes for documented behavior: IDs on outbox input, restart markers on a tmpfs, and plain `revoke` entries where it grants a key again. It also learned `track_keys`.

## Repeated on the last code

At c23b495, with a new seed, all twelve campaigns passed in 372 s: 864,786 receipts, 272,789 refusals, 17,193 unknown outcomes and 332 faults. They included 8 epochs, 1,073 appends routed after a split,
35 revoked grants, 37 starts from attached rows, 527 legal holds, 99,560 targets of retention and a rolling upgrade from c66c6c6. No writer stalled and no node died.

Of 218 scripts that reproduce earlier faults, 207 passed at that commit, on a saturated machine. Of the others:

- Six expect commands that are now refused on purpose, with an upgrade step.
- One needs a mock object store without multipart uploads. A copy with them passed at an earlier commit.
- One shows the collision of open proposals, a known issue.
- Three passed when repeated, and are now known issues: twice a shard had no leader for 5 s while replicas moved, and once a full node kept a moved replica. They had passed in the previous full run, so a regression is possible.

## Not checked

- Loads above about 1,000 appends a second for each shard, and more than a few views.
- Malicious nodes, witnesses, EPCIS, journey proofs, `watch`, the change feed, the proxy, the TypeScript client, allowlists, certificates and time limits such as `max_staleness`. Their own tests cover them.
- The judgement of a party's hand-overs, `GetOwnShipment`, and a port's view of keys that also have events in its country's shard.
- Writers and views that keep running through a lossy recovery: the campaign replaces them.
- The retention clock against wrong clocks, and holds that cover containers or other spellings.
- Power loss of files other than the write-ahead log.
