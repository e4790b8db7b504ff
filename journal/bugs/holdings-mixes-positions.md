# `holdings` omitted keys that the party held at its position

**Found by** an independent model-run test of clients and views.

**Symptom.** On a shard older than a day, about a fifth of answers differed from the log while hand-overs were appended.

**Cause.** The view checked the changed keys of a page at a later position than the page's.

**Fix.** It checks them at exactly that position. Reading their histories for that timed out on busy keys, so the index keeps
the previous states of changed rows for a short time.

**Tests.** `TestHoldingsAreConfirmedAtThePositionOfTheirPage`, `TestRowAtPositionOfRecentPageNeedsNoHistory`.

**Cost.** For 10 s after such a page, the tail copies each changed row once, up to 64 MiB.
