# One reader, lots in several containers, and rows that stay

## One reader

The commands merged a port with its country's shard and applied releases under other spellings. The Go functions and the view's API did neither, so they missed open holds and kept released ones.

Refusing such queries in the API would have left programs without an answer for any port that opened late. So the commands' reader moved into `custody`, behind a `Source` that is a local view or a remote one.
A view that lacks the country's shard refuses, and the API checks the caller's permission in both. `TestLibraryAPIAndCommandsAgree` fails if the library omits that shard.

## Lots

A class in `childQuantityList` got no copy of the event. Treating it as an ordinary child would have been wrong too, since each packing would end the one before.
Ending its link at any `DELETE` would hide a hold after a partial unpacking, and never ending it would keep a reused pallet's holds.
So an answer replays a balance for each parent and unit. Where amounts cannot be compared, the link stays. A lot inherits no holder, since its containers can have several.

The new copies are not part of an entry's outbox ID, so a repeated import appends nothing twice.

## Retention

A row left memory after 30 silent days, so `holdings` omitted bonded goods, and `get` lost a carton in a container on hold. Any longer period has the same fault.
Now only the types with which a shipment ends or leaves start a retention. The state records that phase; with only the last type, a release after `delivered` would have kept the row forever.

| New shipments, 1,000 a day | 100,000 | 200,000 | 400,000 |
|---|---|---|---|
| They end | 3.3 MB | 3.3 MB | 3.4 MB |
| They do not | 97 MB | 194 MB | 387 MB |

That is 966 bytes a shipment, of which 700 are its last payload. Dropping the payload of a silent row needs a row store that can change a state at a checkpoint, and was not built.
A row's expiry cannot depend on other rows or on payloads, so the contents of a container that has left follow the second line, and a `shipping` of part of a lot counts for all of it.

## Tests

The property tests' model has quantities and the new retention, and appends departures so that rows still expire. Three tests in `expiry_test.go` append a departure where they waited 31 days.
`TestSilentShipmentKeepsItsHolderContainerAndHolds` replaces the idle case of `TestRowExpiresAfterRetentionUnlessHoldIsOpen`.
