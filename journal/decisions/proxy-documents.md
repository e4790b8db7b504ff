# EPCIS documents and probes in the proxy

## A document is one entry

`append --format epcis` saves one entry for each EPCIS event. Through the proxy, that would give one request many outcomes, and an idempotency key many outbox entries, whose order the proxy's outbox does not keep.
So a posted document becomes one entry, as with `--atomic`: one outcome, one receipt, and an exact repeat. The cost is the entry's limit of 1,000 keys and 1 MiB. A larger document gets 413, with the remedy.

## Readiness

The first version asked for the registry. It stayed ready without any node in at least three of eight runs, since that call returns the cached copy at its deadline. It now asks for a head.
One country suffices, because a proxy serves the others during an outage.
