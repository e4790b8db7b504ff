# Go and TypeScript differed on `null` and on two spellings of a time

**Found by** an independent model-run test that gave mutated files and payloads to both libraries.

**Symptom.** Only Go accepted a proof with `"tombstones": null`, and a payload whose time has `T8:00:00Z` or `+01:60`.

**Cause.** Go checks a file by encoding it again, and a nil slice gives `null`. Its `time.Parse` takes an hour of one digit and 60 minutes in an offset, which TypeScript's pattern did not.

**Fix.** Go refuses `null` anywhere in an evidence file, as the format says; the provers write `[]`. TypeScript accepts the two times.
Each is one instant, the rules read it, and the error declaration of a stored event must repeat it, so a refusal in Go would only have broken working writers.

**Tests.** `TestFileWithNullForAnEmptyListIsRefused`, and the shared payload vectors, which have both sides of each boundary.

**Cost.** None.
