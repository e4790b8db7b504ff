# An alert for grants that are about to expire

A broker's scanners end with its grant, and nothing warned of that.

| Option | Result |
|---|---|
| A series for each grant | Rejected: 5,000 writers in 32 shards on 3 replicas are 480,000 series. |
| The earliest expiry in each shard | It keeps firing after a renewal, because the old grant stays live. A scanner's grant also hides its broker's, which ends every grant below it. |
| The earliest expiry without a renewal, for issuers and for leaves | Chosen: at most two series a replica. |

The scan holds the verifier's lock for 1,024 grants at a time. Its test for a renewal is simpler than the rule by which a key accepts one, because a node does not know the holder's pins.
The state has no time of issue, so grants that are meant to last hours keep the leaf alert firing; the guide says to shorten its threshold then.
