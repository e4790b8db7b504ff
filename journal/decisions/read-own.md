# The permission `read-own`

## Problem

In an independent model-run evaluation of 8709d7a4, the documented broker grant read a competitor's declared values and an inspector's tip-off. A writer needed `read` on the whole shard to read its own event.
Commit 3ec91b88 has a first version. `internal/writerstate/scope.go` has the rule and its invariants.

## Which entries are a key's own

| Definition of a renewal | Result |
|---|---|
| Any grant that the key has held | A thief with a rotated key reads on, given any other grant with `read-own`. |
| Same subject and issuer | Two companies that an operator names alike read each other. |
| Same key and issuer | B rotates a spare grant to A's key before A is onboarded, and A's grant then renews B's. |
| Same key and subject | B issues a grant with A's subject to A's key, and later rotates it to itself. |
| All three (chosen) | `TestCompetitorJoinsNoLineage` has the last two schedules. B can still prepare the third if its issuer gives A the subject that B has. |

A copy from `shard copy-grants` is issued to a pending key, so it joins its lineage at the rotation to its holder.

## What changed from the first version

| Question | First version | Now | Why |
|---|---|---|---|
| Finding entries | A scan from the key's first grant | The index of sequence numbers | Its terms are (grant, stream, sequence), and a stream's positions ascend. A binary search in each run finds a page's start, so nothing new is stored, and appends pay nothing. |
| Completeness | One replica's word | A majority returns the same list | One replica could hide a broker's entry, or turn it into a stub. |
| Stubs | Unchecked | A majority returns the same stubs | A tombstone names other keys' hashes, which confirm guesses, so the key gets none. |
| Selecting it | `read` fell back after a refusal | `--own` | A subscriber whose grant is narrowed would get a part of the log without an error. |
| Cursor | The last own entry | The last searched position, with its chain hash | After a restore that lost only others' entries, a follower skipped its next entry (`TestOwnReaderNoticesARestore`). |
| A broker's scanners | `revoke --public-key`, `rotate` and a repeated `grant` needed `read` | `GetWriterState` answers for descendants | The safe grant must be able to end a stolen scanner's. |
| `read` includes `read-own` | `AddImplied` at each check | In `Permissions.Contains` | A forgotten call was one of the collisions with main. |

The partial answer about another key needs a flag in the request. An outbox takes a refusal for "unknown", but an empty answer for "that key cannot sign any more".

## Left open

- A failed condition names the position of the key's last event, as it does for any key with `append`. Hiding it from `read-own` would be useless, since a broker can issue itself a grant with only `append`, and the outcome alone shows whether someone else has written.
- `history --own` reads the key's other events to skip them, so its time shows roughly how many there are. It never ends a page at one of them.
- `history --own` follows no alias of feature level 1, which an operator signs. It finds an unlisted spelling only under that spelling.
- A broker cannot prove its entry's authority with `prove`, which needs a checkpoint's state. Its receipt files prove inclusion.
- A replica keeps every grant that the shard has had in memory, from the first such read on.

## Checks

`TestScopeMatchesAModel` runs 12 seeds of grants, rotations, revocations and restarts. `TestGrantEntriesMatchAModel` covers postings in memory, in runs, in stored runs and after truncations.
`TestCompetitorReadsNothingOnAnyPath` calls every method of the protobuf registry on a node, a view and a relay, and requests every record. The proxy's test takes its routes from the sources. Both fail for a new one that answers.

One run on real processes killed each of three nodes twice, while two brokers appended 275,519 entries and a third key placed 28 legal holds and erased.
A follower with `--own` and a later read both printed exactly the broker's 136,200 entries, and no tombstone followed a hold of its key.
