# EPCIS XML

## Problem

Partners that use EPCIS 1.2 can send only XML, and `append --format epcis` refused it.

## Options

| Option | Result |
|---|---|
| Store the XML as the payload | Not built. Every view would need a second parser, and the two forms of an event would not be repeats. |
| Unmarshal into a struct for each event type | Not built. It needs the wrappers of each version, and a generic path for user extensions anyway. |
| **Convert each event's element tree to JSON, and use the JSON path** | Chosen. Keys, narrowing, limits and identities exist once. |

- An event's `@context` has only the namespaces that it uses, so its payload and outbox ID do not depend on its envelope.
- User extensions are strings whatever their `xsi:type`, as in GS1's JSON example with all fields. This also keeps leading zeros.
- Content that has no JSON form is an error, not dropped: text or another element in a list, an event outside `EventList`, a second root.
- `textinput` has decoded a file with a byte order mark already, so the mark overrides the declaration. `htmlindex` decodes the other encodings.

## Public files

GS1's EPCIS repository has 44 XML files. All 36 event documents are accepted, 5 of them in 1.2; the other 8 have no events and are refused. None is committed here.
Of their 77 events, 61 share their time, first key and type with one of the JSON examples. 35 of those equal it, apart from `@context`, `eventID`, `recordTime`, the spelling of `eventTime` and empty lists.
The other 26 differ in members or values, apparently because the examples do. They were not all traced to their sources.
