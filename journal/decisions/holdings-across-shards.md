# Holdings across shards

**Problem.** `holdings` merged the rows of what each shard alone gave the party. A model written from the custody rules
found 1 of 400 keys that `get` gave to a party and `holdings` omitted: an unpacking or correction in one shard can
restore a holder that another shard has replaced. The same merge made one shard's page slow, since it fetched every row.

**Options.** Indexing only rows with error declarations was not built: it misses repeats that reorder hand-overs. The
index lists every former holder instead, and each shard returns all keys with a hand-over to the party. It also lists
rows under other spellings, so that one view's page is exact and needs no merge.

**Gain,** as medians of 5 on an overloaded machine: 100 of 150,000 keys, 8.2 s to 1.2 s; all of 90,000, 4.3 s to 2.9 s.
80% of the remaining scan is row look-ups, which only an index in key order would avoid.

**Cost.** One index entry for each former holder. `OnChange` normalizes the key of a new row: 0.2 to 1.6 µs for a
Digital Link. Comparing the terms of 32 hand-overs was quadratic (0.6 to 9.4 µs) until the search began at the term's old index.
