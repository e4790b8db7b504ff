# A short `status`, and an alert for grants

## Status

With 32 shards on 6 nodes and one of three sites down, `status` printed 139 lines. The table came first, and the two unreachable nodes were among 33 `under_replicated` problems.

| Option | Result |
|---|---|
| Drop a problem that another one explains | Rejected. A range with one copy left would look like one with two, and the rule would be an inference. |
| Group by code only | Rejected. `needs_recover` and others have a remedy for each shard. |
| Group by code and remedy, causes first, and show the three most urgent messages of each group | Chosen. No remedy is hidden, and `--all` and `--json` omit nothing. The same outage now takes 18 lines, and two sites 32 in place of 250. |

## Grants that are about to expire

| Option | Result |
|---|---|
| A series for each grant | Rejected: 5,000 writers in 32 shards on 3 replicas are 480,000 series. |
| The earliest expiry in each shard | It keeps firing after a renewal, because the old grant stays live. A scanner's grant also hides its broker's, which ends every grant below it. |
| The earliest expiry without a renewal, for issuers and for leaves | Chosen: at most two series a replica. |

The scan holds the verifier's lock for 1,024 grants at a time. Its test for a renewal is simpler than the rule by which a key accepts one, because a node does not know the holder's pins.
The state has no time of issue, so grants that are meant to last hours keep the leaf alert firing; the guide says to shorten its threshold then.
