# Erasing exactly what is named

## Problem

Erasure cannot be undone, and `erase` widened its request in three ways. It read only `key` from a line of `history --json`, and erased the whole key.
For a port it added the country's shard, whose events name no port. And it lifted customs holds with a warning, printed as the tombstone was sent.

## Decision

A request covers the named shards and targets, and every other reading is a refusal that names the choices.

| Question | Options | Chosen |
|---|---|---|
| A port's events in the country's shard | Erase them; skip them silently; refuse | Refuse if there are any. Skipping would leave personal data behind a successful command. |
| A line with `position` but no `index` | One event; the key | Refuse. `get --json` prints such lines, where the position is the view's. |
| Where holds are checked | The verifier; a node's admission; the client | The client. |

A verdict cannot depend on holds without a table of held keys in the verifier's state and a tombstone that names holds. Admission would have to read
each key's history, possibly from the object store, and an erasure must work during that store's outage. So the check is `Client.FindErasedHolds`,
which the command, `submit` and the library share. It stops a mistake, but not a key holder who signs a tombstone directly.

A [condition on the tombstone](tombstone-condition.md) keeps that check current until the commit.

A packed key inherits its containers' holds. Asking a view would make erasure depend on one, so the client follows packings in the log. It ends a link only
where position and event time agree and no error declaration is near, and otherwise errs toward a refusal.

## Copies

| Copy | Finding |
|---|---|
| A custom index | A row that lost its key kept it in the index, whether or not its state changed. The loss is now a removal and an addition, which is also what a replay gives. |
| An open outbox | Only `Close` overwrote bbolt's free pages. A pass now follows each upload by a second, and takes at most 2% of the time, since it visits every page. A pass in each upload would add that cost to every request. |
| The history cache | Cannot happen. A majority signs the list that has the tombstones, and the view applies them itself: `TestHistoryOmitsErasedPayloadsThatAReplicaStillServes` passed without a change. |
| A delayed upload | Happened. An erasure now [aborts it](late-uploads.md). `restore` uploads to a store with an owner only on request, and the periodic listing finds those objects. |

## Changed tests

- `erase_targets.txtar`, `TestErasedHoldStaysOpenInRunningAndRestoredViews`, `TestReplicasFindUnlistedSpellings` and `TestConditionFromGetCountsAnErasedEventOfTheCountryShard` name the holds that they remove.
- `TestCompactOfAPortCoversItsEventsInTheCountrysShard` and the test in `backup_port_test.go` name both shards.
- `TestSubmitNamesAPortThatOpenedAfterItsErasureWasPrepared` prepares for `nl/*`, since a port without a shard is refused.
