# `holdings` omitted keys that the party held at its position

**Found by** an independent model-run test of clients and views.

**Symptom.** On a shard older than a day, about a fifth of answers differed from the log while hand-overs were appended.

**Cause.** The view checked the changed keys of a page at a later position than the page's.

**Fix.** It checks them at exactly that position.

**Tests.** `TestHoldingsAreConfirmedAtThePositionOfTheirPage`.

**Cost.** A key that changes during the check costs a read of its history.
