# What `append` does with its input

## A bad line

The choice was between stopping at the first invalid line and continuing. Stopping keeps a key's later events behind
the bad one. But the server can refuse an entry whose successors are already in flight, so `append` could not promise
that order anyway, and a script would have to handle two behaviours. Every line therefore gets one result, and the
others go on. `--atomic` is there for all or nothing. Two stops remain: 100 invalid lines in a row (the file is
something else), and a shard that has not answered for the timeout (each further window would cost another timeout).

An unknown member is an error. `{"paylod": ...}` would otherwise be saved with a null payload and a receipt.

## Recognizing a second run

The outbox needs an ID for each entry.

| ID | Fails when |
|---|---|
| Hash of the whole input | The file grows, a bad line is corrected, or the producer of a pipe dies too: all of it is appended again. It also cannot stream. |
| Hash of the line, and its occurrence count | Any event equal to one in an earlier file is dropped, such as a second `customs_hold` with an empty payload. |
| Only the previous input is remembered | A run that ended with `unknown` is repeated after two other inputs. |
| Running hash of the input up to the line (chosen) | Two distinct inputs begin with identical events. |

No scheme can tell a repeated command from a deliberately identical one, so `append` says on standard error how many
entries had earlier receipts. With running hashes, correcting a line changes the IDs after it, so with an outbox
`append` stops at an invalid line.

## Speed

300,000 lines of 730 bytes into a local cluster, on a 32-core machine that other work kept at a load average of 35 to
60. Wall times drift too much there to mean anything, so the figures are the command's user CPU time, from two
alternating runs each.

| Parser | `append` | `read --json` |
|---|---|---|
| `encoding/json`: `Decoder` with raw members, and `Valid` | 14.4 s, 14.0 s | 4.3 s, 4.3 s |
| `gjson`: `ValidBytes`, and one `ForEach` | 11.7 s, 11.4 s | 3.5 s, 3.5 s |

Signing is the largest cost but runs on all cores. Parsing is the one serial stage, and `go test -bench ReadEvent
./internal/jsonlines` went from 7.3 to 3.1 µs a line. `gjson` recurses without a limit, so a line with more than 10,000
brackets goes to `encoding/json`, and a fuzz target holds the two to one verdict. `read` assembles its JSON by hand,
because `encoding/json` would compact each payload.

Results are flushed only when the printer would wait. A lone line is answered at once, and a stream is written in
large blocks, with no timer. The writer's callbacks never touch standard output: a slow reader of the pipe would
otherwise hold back receipts until saved entries timed out as unknown.

## EPCIS

One EPCIS event names many objects, and a view reduces by key, so each object needs its own log event. Giving each the
whole event is quadratic: a packing list of 5,000 items is 200 kB, and 5,000 copies are 1 GB. A private summary for each
object would be small, but no EPCIS tool could read it. So the first key gets the whole event, and each other key gets
the event narrowed to itself, which is still valid EPCIS.

Refusing every repeated member name looked safe, until one of GS1's published examples turned out to repeat
`eventID`. Only the members that decide keys and facts must be unique. Trying misspelled keywords showed that the action
`delete` was read as packing, so types, actions and member names are now checked.

An error declaration is matched to its original by a fingerprint of the time and the facts, not by `eventID`, which is
optional and can recur. Every view computes the facts of every EPCIS event. With `encoding/json` that took 18 µs, several
times the signature check; one `gjson` pass takes 3.8 µs (`go test -bench ParseFacts ./epcis`, same loaded machine).
