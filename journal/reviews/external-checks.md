# The external reproductions

An independent model-run suite has 361 scripts on real processes, without those for load and limits. On `b0d873c0`, **351 are right**, some after the adaptations below. On `dc62ca92`, 352 were.

They ran 16 at a time, on six cores that a full test run shared. 337 were right at once. Of the other 24:

| Scripts | Result |
|---|---|
| 1 | **A regression**, below. |
| 12 | Starved: builds, compactions and delays exceeded their timeouts. Each was right in one further run with fewer neighbors, on `7a813b23`. One is near its limit: a view starts in 44 of 60 s after 500,000 attestations. |
| 2 | Right after an adaptation. |
| 7 | They mix `c66c6c6` with this version in one running country, which nodes refuse. All fail in the same way on `dc62ca92`. |
| 2 | Known refusals, as on `8709d7a4`: a port's rotation without the country's shard, and the first append after a restore from the store. |

The 54 scripts on erasure, holds, rows and shipments that are neither among those exceptions nor bulk erasures ran again on `016f9f60`, after further fixes there. All are right; one needed a second run for its build.

## The regression: a view's first `holdings`

A container makes 33 trips with 9,000 items each. `dc62ca92` lists its holder's keys within the script's 240 s. This version did not, in two runs on busy cores. On three quiet cores the script is right on `016f9f60`, but takes 204 s, against 29 s.
The same case in one process, with 900 items a trip:

| CPU time | `dc62ca92` | `b0d873c0` |
|---|---|---|
| The first call | 4.6 s | 14.9 s |
| The second | 4.2 s | 1.6 s |
| Each later one | 3.8 to 4.3 s | Under 1 ms |

The index resolves such an item up to three times: in the build, which finds the gap; in the query's copy; and in the update that follows. `FindPlacement` has 39% of the profile, and `listUnresolvedTerms` 19%.
The latter could stop at the first evicted link, since every party reads `anyHolderTerm`. Nothing was changed. It is a known issue; its expected failure covers the history read, not the time.

## Limits

These need eight quiet cores. They ran three at a time on the same six, at 2,000 events a second where a script has that parameter, so only large differences count.

| Script | Result |
|---|---|
| A former container's history, paging, a large hand-over, the index of an old shard, reads of an old shard, a split port | Right. |
| Delivered items | Shows its limit, a known issue: 400,002 rows stay. |
| Returnable crates | Shows its limit. With the index built first, a page waits 2.5 s. Without, four pages of 10 s each were empty and `truncated`. At 2,000 crates with 32 packings, the first list took 12 s, against 29 ms on `dc62ca92`. |
| Conditions on evicted keys | Right when it ran alone, on `016f9f60`: p50 9 ms. Beside twelve other scripts, it was overloaded. |

## Adaptations

| Scripts | Change, and its reason |
|---|---|
| 16 that grant hold types to ordinary keys | Those grants also name `hold`. Otherwise the scripts fail, or pass vacuously. |
| 2 that name custody version 8 | Version 9. |
| Those that upgrade a running country of level 1 | They stop the country or go through `8709d7a4`, and run `upgrade migrate`. |
| 2 that revoke a broker after such an upgrade | They revoke before the migration. Afterwards, an adopted holder outlasts its broker. |
| A prepared erasure under a hold in a port | `--no-links`, since an erasure with links keeps the hold and is not refused. |
| A bulk erasure beside a new hold | An erasure takes effect at the position that it read. So the script requires the outcome of an erasure before the hold, and that an item packed later keeps the hold. |
| An erasure that races a hold before `finalize` | `erase` can now exit with `condition_failed` without naming the hold. The script then runs it again, as advised, and requires a refusal that names the hold. |
| One group's Go program | It has its own copy of `epcis.HashHoldReference`, which is gone. |
| The index, and the reads, of an old shard | The first keys are `delivered`, so that rows really expire. A view now knows whether any has. |
| Returnable crates | A copy builds the index first. **That is weaker**: it hides the first page, so run both. |

The adaptations for the package `erasure` are gone, since `Client.Erase` is back.

## Tests that changed when an index replaced the scan

| Test | Verdict |
|---|---|
| `TestHoldingsReadNoHistoryOfOftenPackedKey…` | **Weaker.** An expected failure had become a pass through 33 added queries. The original still fails, and is back as `TestFirstHoldingsReadNoHistory…`. |
| `TestHoldingsPageIsExactDespiteEntriesBetweenSteps` | **Weaker**: it had become sequential. As `TestHoldingsPageAgreesWithGetAtItsPosition`, a container changes hands during every second call. Erasures stay between calls, since one may apply early. |
| `TestHoldingsPageIsExactDespiteExpiryDuringScan` | **Weaker** in the same way. A new test lets a container expire between a page's position and the resolution of its keys. |
| `TestRecreatedRows…` | `not_ready` for a failed history read is deliberate, and in the changelog. But a restarted view that is behind gives that code too, so the test now waits for the position first. |
| `countCorrectHoldings` | Any error counted as a pending row. Now only `not_ready` does. |
| `TestHoldingsCoverReusedKeys…` | As strict: each call is compared with exact reads. It now also requires a change during the first call. |
| The others in `holdings_test.go`, `expiry_test.go` and `join_test.go` | As strict, or changed only with the scan's steps. The joined model has one more comparison. |

## Not run

- The three scripts for load, and the limit of an EPCIS upload, which need a quiet machine.
- The controls, except one. Nobody checked that each passing script still reaches its trigger; an erasure with links may have made some vacuous.
- Ten runs each of the two scripts that showed their bug in half of the runs. Each ran once.
- The suite's promise checker.
