# A second implementation

## Problem

A verifier that only the operator's code implements proves little to an auditor, and a specification that nobody has
implemented is probably incomplete. `clients/typescript` was written from `docs/format.md`, `docs/api.md`, the `.proto`
files and the vectors, without reading Go code. The Go code was read afterwards, only to settle the places below.

## Result

Every frozen vector passed on the first run, and so did the cluster tests. No statement of the specification was wrong.
The alteration tests have about 1,270 cases (700 for a proof, 107 for `export.json`, 350 for pages, 109 for a state; the
counts vary with the attestations in the log). Both implementations reject all, and name the same position for every page
and state case. The cases come from tracing the decoder, so a new field is altered without a change to the test.

## Where the specification was not enough

| Place | What the implementer did | Now |
|---|---|---|
| The trust file and the key file had no format. | Read the files of `chainlog dev`. | New section |
| Nothing said how a node is authenticated, or what a client certificate needs. | Guessed CA and registered key. Right. | New section |
| When to update the registry was only in a `.proto` comment. | Followed it. | New section |
| The text form of a witness key was not defined. | Took it from the vectors and C2SP. | Heads |
| The syntax of a key name, and whether one malformed or invalid signature line spoils a head. | Refused `+` in a name, as C2SP does. **Go accepts it.** | Heads; TypeScript changed |
| Whether cosignatures count by key or by name, and whether their time is checked. | By key, unchecked. Right. | Heads |
| The subject of a rejected entry and of a checkpoint. | Took it from the vectors. | Verdicts |
| Stubs of rejected entries, and stubs that cite a position after the head. | Checked them; fetched a newer head. Right. | Erasure |
| Whether a registry may contain rejected records. | The vectors have some. | Registry |
| Whether certificates, addresses and shard names in changes are parsed. | Only shard names. Right, but the TLS code would have thrown on a CA that is not a certificate. | Registry; TypeScript changed |
| The JSON types in a proof file. | Took them from the vectors. | Proof files |
| There was no procedure for auditing an export: optional states, inserted files, a page beyond the head. | Ignored surplus files and records. **Go rejects them.** | Exports; TypeScript changed |
| JSON member names and omitted zero values in the API. | Knew protobuf's mapping. | `docs/api.md` |
| What a refusal means after an unanswered attempt. | Reports `unknown`. | `docs/api.md` |

## Choices

- ZIP-215 is ten lines over `@noble/curves` points, so that k visibly hashes R and A as given. Trying OpenSSL first would be
  sound (what it accepts, ZIP-215 accepts) and faster, but adds a second path to a verifier whose purpose is to be simple.
- The audit of an export is sequential and stops at the first failure. It blames the first difference between the computed
  and the listed chain hashes only if one of the two lists matches the signed head, and otherwise the page's first position.
- After an unknown outcome the writer asks for its next sequence number again, instead of blocking on the open entry. If both
  entries get one number, at most one is saved, and only a definite `sequence_conflict` is signed again.
