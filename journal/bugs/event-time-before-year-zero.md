# An `eventTime` before the year 0 crashed `get --json`

**Found by** an independent model-run test of the clients, on real processes. 9733fbdfae7e has it too.

**Symptom.** After a hand-over at `0000-01-01T00:00:00+01:00`, `get --json` panicked, and the proxy dropped the connection.

**Cause.** That is the year -1 in UTC, which Go does not encode as JSON. No time can be too late, since the log's time bounds it.

**Fix.** `rules.ConvertTime`, which gives every time of an answer, returns the start of the year 0 for an earlier one. The order of events does not change.

**Test.** `TestShipmentWithAnEventTimeBeforeYearZeroEncodesAsJSON`, which fails without the fix.

**Cost.** None.
