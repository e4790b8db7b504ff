# Review of `read-own`, legal holds and the proxy's additions

A model-run test and review of [`read-own`](../decisions/read-own.md) and [legal holds](../decisions/legal-holds.md), by a model that wrote none of them.

## Test with real processes

| Promise | Result |
|---|---|
| A broker learns nothing of a competitor | It held for about 20 commands, the proxy, the status, and `GetRecords` of the first positions of a shard and two inheriting ports. Proof files of a broker's event named no competitor and no case. |
| Own entries are complete and only its own | Each of three nodes was killed twice under four writers, with a port's opening, a renewal, erasures and 2 s without the object store. A read and a follower of a pinned key both printed exactly its 46,000 of 93,643 entries. An earlier run without the pin and the port did so too, also after a recovery from one disk. [A competitor could add entries](../bugs/competitor-added-own-entries.md). |
| No held event is erased | In those runs, all 49 erasures that began after their key's hold were refused. So were a single event, a false `--key-hash` and `--remove-hold all`. After the recovery, and in a port that a key without `legal-hold` opened, nothing was erased until `confirm`. [Refused erasures left links](../bugs/refused-erasure-left-links.md), and [a writer could prevent a hold](../bugs/writer-prevented-a-legal-hold.md). |
| An upgraded country | A stopped country of 8709d7a4 with 150,000 events was opened and finalized. After its `read` was replaced, a broker read its 100,000 earlier entries in 5.6 s, and one key's in 0.07 s. The guide's command for granting `legal-hold` lacked two flags. |
| The proxy | EPCIS documents in JSON, proofs, probes and metrics answered as documented, also for bad input. |
| `chainlog_grant_expiry_timestamp_seconds` | It followed renewals, a narrower grant, an expiry and a revocation. A renewed broker that grants a scanner again without `--expires` signs under its old grant, so the scanner keeps the old expiry, which the metric still shows. |

It did not cover relays or the TypeScript client, which has no own reads, beyond the existing tests, nor valid XML through the proxy.

## Changed tests, against dc62ca92

| Test | Verdict |
|---|---|
| `test/authority/shard_test.go` | As strict. The second operator copies the administrator's grant, which now has `legal-hold`; without it the copy gets `grant_too_wide`. |
| The hold rule's vectors in Go and TypeScript | As strict. The same checks moved into shared functions, and the vectors are unchanged. |
| `test/commands/documentation_test.go` | As strict. The guides have every command of the former page, one with `read-own` for `read`. `TestLinksToTheManualResolve` checks the runbooks, and `deploy_test.go` the one new exempt metric. |
| `internal/viewservice/candidates_test.go`, `load_balancer_test.go` | As strict. They wait for their views first and keep their assertions. A new test has the starting view. |

`TestCompetitorReadsNothingOnAnyPath` failed on b0d873c0, because `ListJoinedHoldings` needs two shards. It now sends two, and so also expects a refusal from `ListExpiredCandidates`, which was exempt.

A second reader, who wrote neither, compared `TestCompetitorReadsNothingOnAnyPath` before and after its change. It lost an exemption, and the joined call now gets a valid request, so it is stricter.
