# A port inherits each signed grant in an entry of its own

**Problem.** A command signed copies of a country's grants for a new port. It could not sign for a broker, so the broker's scanners became the operator's
children and outlived the broker's revocation. A port needs the tree itself, and its proofs must still reach the root keys.

| Option | Result |
|---|---|
| Import the checkpoint's grant states | About 1.3 MB for 20,000 grants, but no signature backs a grant, so a majority could invent one. |
| Chunks of states and signed records, with IDs from 2^48 | Not built. A proof would carry a whole chunk, up to 1 MiB of other parties' grants, or need a second tree. Every reader that fetches a grant or a rotation by its ID, or orders IDs, would need a second path. |
| **One `inherit` entry for each signed record** | Chosen. A grant's ID stays its position, and readers need only `Entry.GetAuthorityEntry`. Proof files did not change. |

`BenchmarkImportOf20000Grants` builds and applies 20,003 entries, 5.4 MB, in 1.5 s. With that many grants on three local nodes, `shard create` took 1.7 s,
`prove --key` 0.16 s for a file of 12 kB, and an audit of the port 0.5 s in Go and 41 s in TypeScript. Each is one run, on a loaded 32-core EPYC.

- **Positions are filled in at apply.** The first plan had the builder write the port's position of each record's signer. A checkpoint between two entries
  shifts those, so `ResolveInherit` derives them, and the proposed bytes are the same on every retry.
- **Each entry has the state hash and an index,** so a new leader can resend everything. A start for another checkpoint discards a partial import;
  otherwise a recovery of the country's shard to before the split would leave the port pending forever.
- **Ended grants are imported too,** since `grants_root` covers them. They are dropped at the country's timestamp, so a port with a slow clock revives none.
- **The port's genesis authorizes no entry.** Its creator or root keys may have been replaced before the split.
- **The head's signatures are no part of a verdict.** A shard does not know another's replicas, and replica keys in the genesis would strand a port whose country's
  shard moves before the split. By verdicts alone, a malicious majority of the port could omit a revocation or a rotation, and so revive a retired key.
  Consumers and audits therefore check the head against the registry. A proof file, or a view that starts after the import, takes the port's checkpoint as the evidence
  that nothing was omitted, as it does for the port's own revocations.
- **Facts had no proof** before feature level 3, since none creates a grant. But one leader sufficed to omit one: [fixed since](../bugs/unsigned-facts-have-no-proof.md).

`TestPortInheritsExactlyTheCountrysLiveAuthority` compares random countries with their ports, restoring the state before every entry.
`TestAlteredImportLeavesThePortPending` has 17 alterations, which the TypeScript verifier gets as vectors.
