# Reading one's own entries in a large shard

A `dev` cluster of three nodes and two views, with the command, on three shared cores. The shard has 2,003,511 entries of one event each, all on local disk. The writers' entries are spread over its whole length.
Each time is that of the whole command, in ms, in three runs.

| Command | Lines | Time |
|---|---|---|
| `read --own` of the last 500 positions, which have none of the key's | 0 | 35, 33, 35 |
| `read --own`, a broker with few entries | 200 | 56, 46, 54 |
| `read --own`, a broker with 300 scanners | 3,300 | 166, 165, 159 |
| `read --own`, a broker with a tenth of the shard | 200,000 | 5,348, 5,041, 5,373 |
| `read --own --since 1s`, the same broker | 0 | 69, 62, 62 |
| `history --own` of a key with 380 events | 20 | 53, 50, 44 |
| `history` of that key, with `read` | 380 | 87, 74, 76 |
| `read --json` of the shard, with `read` | 2,003,511 | 4,843, 5,349, 5,734 |

A read costs its own size, whatever the shard's. An own entry takes 26 µs, ten times as long as one in a page: it has its own inclusion proof, and the client requests one response at a time.
Stored runs of the index in an object store are tested, but not timed.
