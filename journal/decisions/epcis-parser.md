# One pass over an EPCIS payload

## Problem

A view spent as long on a real EPCIS event's JSON as on its signature, and far longer if it had no `eventID`. `append` of such events had become 2.2 times as slow as in 9733fbd.
The general JSON library copied a payload, validated it, and then scanned it again for each lookup and each level. A view did that twice, an identity took about six more scans, and a Writer's check built maps.

## Changes

| | Change | Hand-over with an ID; without; its check, in µs |
|---|---|---|
| | 8709d7a4 | 6.1; 20.7; 17.5 |
| A | `jsonscan` validates and indexes a text in one pass, 8 bytes at a time within strings. All lookups walk the index, and no map is built. | 4.0; 12.7; 3.0 |
| B | Identifiers are normalized in a stack buffer, and a canonical link is not parsed. That was 45% of what remained. | 3.1; 8.4; 2.7 |

Those are single runs on a busy machine. On a quiet one, the medians of three alternating runs of 8709d7a4 and 520e21d9, without AVX-512:

| | Before | After |
|---|---|---|
| `ParseFacts`: an observation; a hand-over with an ID; without; a packing, in µs | 2.6; 4.7; 16.0; 12.6 | 1.2; 2.3; 7.3; 4.8 |
| `CheckEvents` of the same | 6.1; 13.3; 13.9; 8.8 | 1.0; 2.3; 2.3; 2.4 |
| Reading and mapping an event of a document | 237 | 61 |
| `append` of 100,000 events as JSON lines: wall time; its CPU time, in s | 3.5; 6.1 | 1.6; 3.6 |
| `erase --from-file` of their keys | 6.3; 11.0 | 4.2; 7.6 |

An independent model-run measurement had 9733fbd's `append` at 1.74 s, on other cores. `ParseFacts` of `{"holder":"Maersk"}` rose from 0.08 to 0.21 µs, since it now returns the holder, for which the rules had a second parse.

## Checks

Logs hold hashes of parsed values, so the results must not change. A temporary differential fuzzer compared the new package with the released one on 330,000 events, 400,000 documents and 930,000 identifiers.
It found one fault in B: the shortcut for canonical links ran after the scheme was folded, so `HTTPS://` with a wrong check digit changed. One difference remains on purpose: a member's *name* with a malformed escape now decodes as in `encoding/json`.

## Not done

- **Another library** was not measured. The index is 170 lines, needs each value's spelling and all repeated members, and is fuzzed against `encoding/json`.
- **Parsing in the stage that checks signatures** moves work and saves none, and needs a second callback in `view.Definition`. Applying in parallel by key parallelizes `Reduce` with its parse.
- **`append` still checks each event twice**, now for 1 to 2 µs each. The outbox needs the first result, and a Writer cannot trust its caller.

Most of an event without an `eventID` is its identity: a canonical encoding that sorts its members, and normalizes each identifier a second time.
