# `get` failed beside a view of its own custody version

**Found by** an independent model-run test of upgrades, on real processes. 5366c9d2 has it too.

**Symptom.** The configuration listed a view of version 7 before one of version 8. Each `get` of version 8 failed with `unsupported_version`.

**Cause.** `Source.ReadRows` checked the version after `CallViews` had chosen the response.

**Fix.** The check is part of the call, so its failure adds the next view.

**Test.** `TestReadRowsSkipsAViewOfAnotherCustodyVersion`.

**Cost.** None. A program of an earlier release still needs a view of its version first in the list.
