# Retention and legal holds (model-reviewed)

Covers a72af54 and c92055f, and the limit that 786dce7 argues. The reviewer read both verifiers, the sweep and the commands,
and followed the guides on a development cluster, with ports that inherit holds.

## Found

| Defect | Result |
|---|---|
| `legal-hold release` of a new port, which the guide suggests for an inherited hold, also released the original in the country's shard. | Fixed. The test that expected this now requires a refusal, and checks the cascade with a hold that was added through the ports. |
| After a restore that lost a legal hold, the first sweep erased the held events. | Fixed: an epoch suspends the policy, in both verifiers. |
| A sweep erased a packing, and `get` of the child answered no customs hold while its container's was open. | Fixed: the sweep defers that packing. A hold that opens later, or in another port, is still missed. |
| TypeScript refused a valid history if its tombstone also covered another key's event in the same entry, as it does for every EPCIS packing. Go and the format agreed. | Fixed. |
| Erasing a hand-over turns a party's later claim into a hand-over. `erase --position` does so too. | Known issue with a test. A stub does not show whether the party was the holder, so the log would have to record the verdict on each claim. |

Each fix has a test that failed without it. Five mutations of the deferral each fail a test in `internal/server/retention`.
One run on a loaded machine swept and compacted 200,020 events, 40,000 of them packings, in 17 s, and deferred exactly the 400 under a hold.

## Checked without a finding

- A hold that races a tombstone: the verifier orders them, and the sweep plans again.
- Unsigned tombstones in `read`, `history`, `audit`, `export`, entry proofs and journeys, and in TypeScript's proofs and exports. No code indexes their signatures, and clients cannot submit one.
- A key's own customs hold stays open after its events are erased.
- Level 1 and older data, by reading only: the marker of a retention tombstone was malformed before, and kinds 17 to 20 need level 2.

## Remaining limits

- One compromised leader can erase unheld events early where a policy exists, since it alone measures monotonic time. The guide says so.
  It can also claim a swept position without erasing, which `audit` does not check.
- The check of packings reads whole histories of containers. Its cost on years of evicted history is not measured.

## Copies that a revocation missed

The reviewer agrees that the two forms are a limit, and not fixed. A rotation that a stolen key signs equals one that its owner signs, and level 1 did not record
which grant a copy came from. A shard must therefore either end copies that it should keep, or keep copies below a revoked key. Ending them is the safe error:
it loses no data, gives no access, and a new grant repairs it.

One argument is weaker than stated. Stored verdicts fix the first form only for entries that exist, so a new kind of revocation could exempt a live broker's copies.
That adds a format for a case that needs a stolen key and two actions of the operator, which is not worth it.
`TestRotationByAStolenKeyDoesNotEndTheCopiesOfItsBroker` reproduces both forms as expected failures.
