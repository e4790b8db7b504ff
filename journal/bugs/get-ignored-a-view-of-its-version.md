# `get` failed beside a view of its own custody version

**Found by** an independent model-run test of upgrades, on real processes. 5366c9d2 has it too.

**Symptom.** The configuration listed a view of version 7 before one of version 8. Each `get` of version 8 failed with `unsupported_version`.

**Cause.** `Source.ReadRows` checked the version after `CallViews` had chosen the response.

**Fix.** The check is part of the call, so its failure adds the next view.

**Test.** `TestReadRowsSkipsAViewOfAnotherCustodyVersion`.

**Cost.** None. A program of an earlier release still needs a view of its version first in the list.

## `holdings` took the answer of another version

**Found by** an independent model-run test of holds, on real processes, after that fix.

**Symptom.** With the same list, `get` named the seller, and `holdings` of one shard listed the key for the buyer, by the rules of version 7.

**Cause.** Only the response of `GetRows` had a version, so the three lists came from whichever view answered first.

**Fix.** A view states its version in a response header, and `requireVersion` fails a list without it. An empty `GetRows` beside each list was rejected, since it adds a round trip to every page.

**Test.** `TestListsSkipViewsOfOtherCustodyVersions`.

**Cost.** `holdings` of one shard now fails with `unsupported_version`, as `get` does, until a listed view has its version.
