# Slack in small slabs

## Problem

A profile of 18 striped views (20,000 events/s, 20,000 keys, no AVX-512, 16 reserved cores of a loaded machine) was flat:

| Work | Share of CPU |
|---|---|
| Verifying pages; of which curve arithmetic | 35%; 24% |
| Committing rows; of which the file's checksum | 16%; 5% |
| Finding and reducing rows | 8% |
| Forwarding stripes | 8% |
| Decoding pages, and hashing fragments | 3% each |
| Allocation, scheduler, garbage collection | 3.5%, 2%, 1% |

Nearly every event changes its row's size class. A slab of 100 records could keep one hole, so removals often moved another record (3.7% with the removal itself).
Its size also oscillated by more than the 16 KiB that it kept, so pages were freed and allocated again (3.5%).

## Options

`BenchmarkResizeRows` on tmpfs, alternating runs. Each cell has ns a row, and the store's MB.

| Option | 2,000 rows | 20,000 | 200,000 |
|---|---|---|---|
| One hole in 64 slots, 16 KiB kept | 1,642, 1,714, 1,933; 3.9 | 1,937, 2,194, 2,388; 20.1 | 2,688, 2,793, 2,311; 185 |
| One hole in 4, still at most 32 | 1,648, 1,618, 1,460; 4.0 | 1,708, 1,664, 1,585; 22.2 | 2,448, 2,524, 2,888; 186 |
| Also 64 KiB kept: chosen | 1,415, 1,199; 4.8 | 1,457, 1,522; 23.3 | 2,506, 2,753; 188 |

A small shard saves about 0.5 µs an event for 1 to 3 MB. A large one neither gains nor pays.

That is 3% of a view, which whole runs do not resolve. In three pairs of `bench --rate 20000 --writers 200 --shared-client --views 6 --keys 20000` on 8 cores,
the views used 1.98, 1.94 and 2.09 cores before, and 1.99, 1.79 and 2.07 after.
