# `get` of a port hid a later hold that counted as `overflow`

**Found by** an independent model-run test of the promises, on real processes.

**Symptom.** A key had over 128 holds in the country's shard, and its port released `overflow`. The country's shard then took another hold, and `get` of the port did not show it.

**Cause.** `ResolveHold` looked for a later opening by the hold's name. The events that open `overflow` have other names.

**Fix.** For that hold it replays the key's holds with the view's function, and so finds the events that count for it. That also covers a release under another spelling.

**Test.** `TestPortsReleaseLiftsNoLaterOverflowOfItsCountryShard`.

**Cost.** If another row may have released `overflow`, `get` reads the key's whole history in the hold's shard.
