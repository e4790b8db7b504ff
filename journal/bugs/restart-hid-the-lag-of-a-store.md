# A restart hid the lag of a store

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A full store lacked receipts that were 23 s old. After a rolling restart, `status --check` passed for up to 10 s.

**Cause.** The age of a missing record counted from the process's first sight of its head.

**Fix.** A replica that starts with records lists each store as soon as it has a head, and reports `archive_behind` until that has succeeded. If the first missing record is older than the process, its age counts from its timestamp.
Later records keep the monotonic clock, so a difference between the clocks matters only around a start.

**Test.** `TestRestartedUploaderReportsTheAgeOfTheRecordsThatTheStoreLacks`.

**Cost.** One listing for each replica and store at a start, and one local read in each round. A node that starts while a store is down, or with a new store, reports that at once.
