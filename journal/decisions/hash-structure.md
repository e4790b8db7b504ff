# Hash structure

## Problem

One structure has to meet four needs:

- A view verifies every entry, and a shard has up to 200 views, so the cost per entry is multiplied.
- An auditor wants a proof for one of 60 billion entries.
- Compaction removes content, and no hash, signature or verdict may change.
- 20,000 writers sign concurrently, so none of them can sign the previous entry's hash.

## Choice

Four layers: a salted commitment per event, a digest that the writer signs, a chain hash that the shard assigns, and an
RFC 6962 tree over the chain hashes. `docs/format.md` has the definitions.

| Question | Options | Choice and reason |
|---|---|---|
| Chain or tree | A chain alone needs every later entry to prove one. A tree alone makes a receipt a root, which costs up to a hash per level for each entry. | Both. A receipt is one hash that commits to the whole prefix, and a proof has at most 36 hashes at 60 billion entries. |
| What the writer signs | The bodies, or commitments to them. | Commitments, so an erased entry keeps a checkable signature. The digest includes the shard ID, which stops replay to a port with the same root keys. |
| Salt | None, or 16 or 32 bytes. | 16 bytes, erased with the body. Without one, a short payload can be confirmed by guessing. 32 adds 16 bytes to every event and no practical strength. |
| Key hash and commitment on the wire | Always, or only in stubs. | Only in stubs: a verifier has to recompute them anyway. This saves 48 bytes an event. |
| Signer's key | Look it up by grant, or carry it (32 bytes). | Carry it. Signatures are then checked with no state, in parallel, and a rotation inside a batch cannot change a verdict. |
| Signatures | In the digest, or only in the chain hash. | Only in the chain hash. A retry is recognized by its digest, and root keys add signatures one at a time, offline. |
| Domain tags | Readable strings such as `chainlog/1/chain`, or 4 bytes. | 4 bytes. The chain hash input is then 181 bytes, which is 3 SHA-256 blocks (269 ns) instead of 4 (338 ns). |
| Tree leaves | Whole entries, or chain hashes. | Chain hashes. Tiles then hold no record, so they can leave the country and never change on erasure. |

The options that were not chosen were compared by arithmetic, not built.

## Costs

`go test ./verifier -run '^$' -bench Verification -cpu 1`, on a 32-vCPU AMD EPYC with a load average near 25, where a
one-block SHA-256 took 140 ns. The shard has 20,000 grants and 2,000 active signers; each entry has one event with a 700-byte
payload. Ranges are over four runs.

| Step | Time | Allocations |
|---|---|---|
| Decode, commitment, key hash and digest | 1.3 to 1.7 µs | 0 |
| `Apply`, with the chain hash and the tree | 0.8 to 1.15 µs | 0 |
| `Apply` after `Chain.Append` has hashed the entry (one run) | 0.22 µs | |
| `PrepareInPlace` with vector signature checks, per entry of 1,024 | 4.2 µs | 0 |

The aim was 1.5 µs for the first two together, and these runs miss it. An entry takes 21 SHA-256 blocks in 6 calls, 12 of the blocks
for the payload, and a profile puts about 70% of the time in those calls. Decoding is about 0.3 µs. The remaining gain is in hashing
several entries at once in vector lanes: see view-cost.md.

That entry has 849 bytes: 727 of salt, key and payload, 96 of key and signature, and 26 of header, type and lengths.

## Pitfalls

- A stub (49 to 58 bytes) can be longer than a small body (20 bytes). With a plain size limit, erasure could turn an accepted entry
  into a malformed one. The limit therefore ignores the bytes of stubs.
- A consumer must match a page to its head before it applies anything, which would hash every entry twice. `Chain.Append` leaves the
  chain hash and the new subtree in the prepared entry, and `Apply` reuses them if its previous hash and timestamp are the same.
- An RFC 6962 consistency proof omits the old root when the old size is a power of two. A failed proof then does not show a fork, so
  fork evidence carries the prefix's root explicitly.
- Event types that alias the page would save an allocation, but a view that keeps a type would keep erased content in memory. A
  small cache of interned types gives the same saving.
