# Inputs, feeds and hosts

An independent model-run test with real processes, and a review of the tests that changed since 8709d7a4. It found [four bugs](../bugs/sink-times-and-temporary-keys.md).

## What held

| Subject | Check |
|---|---|
| JSON parser | 24 of GS1's examples and 29 odd inputs gave the exit codes, messages and events of 8709d7a4. Four differ only by the intended suffix of `objectsHash`. Each accepted input got its original receipts when the other release repeated it in the same outbox, in both directions. |
| XML | 19 rewritten files and 15 faulty or odd ones. Every refusal named a cause. |
| Respelled lists | 81 pairs of spellings, as a repeat and as an earlier or later declaration, gave the right holder under a narrowed key. |
| Sink | 100,195 rows equalled `read` after two competing sinks, SIGKILL of a sink and a node, a crash of PostgreSQL, erasures and a port's opening. A revocation ended the sink and `read --follow` before the next event. |
| Cursor file | It exits with 5 after a restore with loss. |
| Store | With `proxy`, only that host got requests, although `HTTP_PROXY` named another. |
| Hosts | `get`, `holdings` and the proxy worked through a TCP load balancer. Nodes registered as `localhost` were drained, restored and recovered. |
| `recover` | It refused beside a stopped, removed node, and resumed with the flag that its message gave. |

Not changed: a query fails with `unavailable` if a load balancer passes its connection to a dead view, and the client has no other address.
An XML event's element `type`, which GS1's schemas do not allow, replaces its type.

## Changed tests

All are as strict as before, or went with their mechanism.

| Test | Verdict |
|---|---|
| `test/recover_removed_nodes_test.go` | An expected failure became a required refusal that names the node. The second test passes the flag that is now needed, and still requires every receipt. |
| `custody/stored_hashes_test.go` | Three expected failures now assert success, the declarations in both directions and with more spellings. Copies of earlier releases keep an expected failure and a known issue. |
| `epcis/identity_test.go` | The expected hash keeps its old value as a prefix. |
| `epcis/document_test.go`, `narrow_test.go` | Only the parser's calls changed, and the error of an XML input. The new field `HasTime` is cleared with `Time`. The benchmark moved to its own file. |
| `internal/jsonscan/jsonscan_test.go` | Stricter: validity and the whole value must equal those of `encoding/json`. Seeds at and above the depth limit replace the deeper one. |
| `uncommitted_space_linux_test.go` | Stricter: the test no longer frees space for the node. |
| `internal/viewservice` | Renamed keys and calls. The test of a level without epochs went with that branch of `checkLastEpoch`, since no view serves such a level. |
