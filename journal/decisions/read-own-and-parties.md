# Read-own and parties

## Problem

A writer needed `read` on a whole shard to read its own write, and so saw its competitors' payloads and customs' holds. Any key with
`append` could name itself the holder of any shipment.

## Which events are a key's own

| Definition of a renewal | Result |
|---|---|
| Any grant that the key has held | A thief with a rotated key reads on, given any other grant with `read-own`. |
| Same subject and issuer | Two companies that an operator names alike read each other. |
| Same key and issuer | B rotates a spare grant to A's key before A is onboarded, and A's grant then renews B's. |
| Same key and subject | B issues a grant with A's subject to A's key, and later rotates it to itself. |
| All three (chosen) | `TestOwnEventsSurviveChangesOfAuthority` has the last two schedules. A grant from a new issuer starts without events. |

Replicas derive renewals from the index of grants that `GetWriterState` already keeps, so the verifier state has no new section.
Filtered answers have their own call. A filtered `FindPositions` would be a majority-signed list that omits events.

## When a hand-over counts

| Option | Result |
|---|---|
| Judge in the reducer | A row lacks its containers, other shards and its expired events, so B could take anything packed or arriving. |
| Judge in the order of event times | B backdates a hand-over before the first one. There is no holder then, and every real hand-over becomes a claim. |
| Judge in the log's order at each query (chosen) | A fact stores its grant's party. Rows without one keep their encoding, and their queries skip the replay. |

Hand-overs were not the only way to take a shipment. B could pack it into its container, backdate an unpacking to when B held the container,
withdraw the holder's event, or deliver a copy of the holder's next event first. So packings are judged too, and an event's identity includes its party.
Holds still follow every packing, since a missed hold is the worse error. More than 32 claims evict real hand-overs from a row, so the replay then reads the history.

That let B read any container's holds, by packing a shipment of its own into it. Leaving those holds out would answer "no hold" wrongly, so
the answer omits `customs_hold` instead, whether or not the container has one (`TestPackingIntoAnotherPartysContainerRevealsNoHold`).

A client merges rows for `read`, but rows name former holders. For `read-own` the view merges, which limits a query to one country.
