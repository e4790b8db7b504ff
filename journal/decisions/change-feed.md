# The change feed, the PostgreSQL sink and the filters of `read`

## Problem

An independent model-run evaluation had to implement cursors and tombstones to feed a database, and read 400,020 entries to find 10 holds.

## The feed

It is a package above `client`, so `Client` gains no method. The version in 3ec91b88 had one known fault: it omits an event that a replica has already
compacted, and a restore can then lose that tombstone while the cursor stays valid. The copy would lack an event of the log for good.

| Option | Result |
|---|---|
| Delay the cursor until the feed has passed each cited tombstone | Not built. On an old shard that is one transaction of years. |
| Insert stubs | Not built. A restore would have to fill them, which needs a second feed. |
| **The cursor also names the latest cited tombstone** | Chosen. It costs one request whenever that position rises. A lost tombstone then gives `chain_mismatch`. |

## The sink

- Payloads are `jsonb`, since that is what queries need. That type refuses `\u0000`, unpaired surrogates, huge numbers and deep nesting, and one refused row would stop the sink.
  So the sink decides beforehand, and stores those as `bytea`. Retrying a failed batch row by row was rejected: it makes the result depend on the server's settings.
- Each shard has its own client, because one that has seen a lost history refuses the restored one.
- A deletion's condition hides the shard's column from the planner, so that it cannot scan the primary key's range of positions. That is a precaution; the plan without it was not measured.
- The driver adds about 6 MB to the binary.

## `read`

- `--since` finds its position with 7 proved records in each step. The consumer then verifies from the checkpoint before it, which dominates the time.
- A cursor file keeps the first run's `--since`. With an age such as `8h` and no entry in a shard, a later run would otherwise skip the hours in between.
- `--types` filters after verification. With `--json` it keeps tombstones, since a program that stores events must delete them.

## Timing

One run each, with three nodes, a view, PostgreSQL 15 and the command on three shared cores, and 300,000 EPCIS events of about 500 bytes:

| Action | Time |
|---|---|
| The sink copies all | 6.0 s |
| It has deleted 20,000 keys, after `erase` returns | 0.5 s |
| `read --json`; with `--types`, as text; the last second, without a checkpoint | 1.3; 1.1; 1.4 s |
