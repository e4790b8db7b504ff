# Inclusion proofs for many records

## Problem

`history` of a key with 100,000 events took 35 s, and `verify` of 200,000 receipts 79 s, while `audit` verified
the same 200,000 entries in 1.1 s. The client used a tenth of that time, so the cost was on the replica. The index
holds Merkle nodes from height 8 up. Each proof therefore read and hashed its own tile, in eight reads, and the
tree's partial last tile too.

## Options

A `dev` cluster, 200,000 entries of which every second has the key, one run each. The 32 cores were shared, with
a load average of 75 to 100, so the times are upper bounds.

| Prover | `history` | Replicas' CPU | `verify` | Replicas' CPU |
|---|---|---|---|---|
| None: each proof alone | 34.7 s | not measured | 79.3 s | not measured |
| Caches each subtree for one response | 11.4 s | 9.7 s | 21.2 s | 17.4 s |
| Also reads a tile once, and takes the previous chain hash from it | 5.0 s | 2.5 s | 11.8 s | 6.5 s |

The first guess was that hashing dominated. With subtrees cached, a profile had 46% of the replica's time in
opening files, because every read of chain hashes opens its segment.

## Choice

The third. It stores nothing more, and a single proof reads its tile once in place of eight times. Storing the lower
nodes would add 64 bytes to every entry of every replica. What remains is mostly the client, which checks each
signature and path and has one request in flight.
