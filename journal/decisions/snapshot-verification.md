# Verifying a view's snapshot

## Problem

A view that replays its shard pays for the whole history: 7.9 µs of CPU an entry here, so about 5.5
core-hours for 2 TB (2.5 billion entries of 800 bytes, extrapolated), times 3,000 views after a deploy. A
log checkpoint lets the *verifier* start late, but says nothing about rows, which come from application
code that the replicas never run. The rows have to come from another machine, and be checked.

## Measurement

One shard of 1,000,000 entries, one event each, over 200,000 keys with 230-byte payloads; `chainlog dev`;
`chainlog view` from its launch until `ready`; three alternating runs. The 32-core machine had a load
average of 25 from other work, and the replay used several cores.

| Start | Wall time | CPU of the view |
|---|---|---|
| `--ignore-snapshots` | 2.24-2.34 s | 7.3-8.0 s |
| Snapshot (66 MB, 74 chunks), empty cache | 0.42-0.43 s | 0.92-0.98 s |
| Snapshot, all chunks cached | 0.34-0.39 s | 0.54-0.62 s |

The snapshot's cost is under 5 µs a *row*, process start included, and has no term for the history.

## Options

Only the first and the last were built. The other costs are calculated from the figures above.

| Way | Who can forge a state | Cost of one start | Verdict |
|---|---|---|---|
| Replay everything | nobody | 7.9 µs an entry | Kept as `IgnoreSnapshots`, and for short shards. |
| Trust the server, or a checksum | any one server or relay | the download | Gives up the promise that no source is trusted. |
| Replicas compute and sign it | a majority of the replicas | the download | Every node would run and hold every version of every application's view, and a majority, which cannot forge an entry, could forge any row. |
| Each row with its events and proofs | a source can omit a row or a key's last events | all events of all live rows, each with a signature check and 1 KB of proof: 1.3 GB for the shard above | Slower than the replay above, and inclusion does not show completeness. |
| Recompute a sample of rows | anyone who alters few rows: one in 200,000 escapes a sample of 1,000 with probability 99.5% | 1,000 history reads | Finds a broken attester, not a dishonest one. |
| A succinct proof of the computation | nobody | small | Needs `Reduce` as a circuit, so no Go views. |
| **Hash signed by 2 attesters** | both attesters together | the download, one SHA-256 pass, and about 10 signatures | Chosen. |

An attester is an ordinary view with one more permission, so it adds no component, and two independent
computations also catch a `Reduce` that is not deterministic. `RecomputeManifestHash` audits them.

## Details that the simple version got wrong

- **The checkpoint cannot vouch for the attesters.** A majority can sign a checkpoint whose state has two
  invented grants. So each attester is traced by signatures from the genesis. Only then do the attesters
  vouch for the verifier state, whose hash is in the manifest, and that state shows revocations up to the
  head. What remains: a majority that also holds two *revoked* attester keys can hide their revocation.
  No start from a snapshot can prevent that. Only the skipped entries show the revocation, and that majority supplies the checkpoint's state and every search of them.
  `TestMajorityCannotHideTheRevocationOfTwoAttesters` has the expected failure.
- **Distinct keys are not enough.** One grant can rotate to a second key, and a grant that delegates can
  issue any number. Attestations need distinct keys and distinct grants that cannot delegate.
- **The attestation check runs last**, at the head, since an attester's grant may be younger than the
  checkpoint. A revoked attester costs one wasted restore; the view then remembers the grant and passes
  over its other snapshots without fetching them.
- **Stubbing by checkpoint breaks shared chunks.** The first rule was: stub a row if the tombstone is
  later than the snapshot's checkpoint. But one chunk serves many snapshots, and a tombstone that matches
  no event changes no row, so the chunk could be stubbed for an old snapshot with a position that is too
  early for a new one. Rows now carry their last position, and a view advances it for every target in the
  row's range, even one that erases nothing. Whether a tombstone touches a row is then a property of the
  chunk alone.
- **That made the manifest's hash unfit as the state digest**, since a tombstone without effect changes
  it. The digest covers only the commitments of rows that have a key.
- **Attesters that fall behind must skip the same checkpoints.** With "always take the latest", two slow
  attesters may never share one. Each keeps the latest and, of the others, the one with the lowest chain hash.
- **The search for attestations grew with the history**: it began with the last 8 million positions, years
  of a quiet shard. It now widens from 1,024 positions only until it has a usable snapshot.
- **The view's cache deletes a touched chunk instead of stubbing it.** The page has changed, so no later
  snapshot lists that chunk, and a deletion needs no sync or crash protocol.

## Evidence

A property test runs random entries, tombstones, expiry, compactions and restarts against a naive model.
Live, paused, replaying and restored views must match it, and each other's digests, at every position that
they serve; it passed 2,500 cases of about 50 steps. Of eight faults put into the code on purpose it caught
six. One changed no result. The other needs two replicas at different stages of compaction, and got its own test.

## Bounding what an attester can store

Retention kept three snapshots for each view name and version, and an attester chooses both. It could also store any
number of manifests for one checkpoint, count twice by rotating its key, or take all 64 slots for unattested uploads
and so block every other attester. One manifest can list 390,000 chunks, so a limit on the count bounds no bytes.

| Option | Verdict |
|---|---|
| Refuse new versions past a count | An attester could block every deploy, and old versions would need a command to delete them. |
| Keep the latest N versions | One attester disslots the snapshots that a rollback needs. |
| A byte quota for each grant | Chunks are shared between manifests and attesters, and no default suits both a small port and a 40 GB view. |
| **Count limits for each level of attestation and each grant, and no more bytes than are free** | Chosen. It needs no setting. |

Only the last was built. One attester could then take half of a node's free space; it is now limited to a third.
Revoking an ancestor of its grant [frees its snapshots too](../bugs/revoked-issuer-freed-no-snapshots.md).
