# `append` exits with 3 although an oversized line has stopped its input

**Found by** an independent model-run test of writers.

**Symptom.** With an outbox, the lines after an oversized key got no result and were not queued. Exit code 3 says that every line has a result. After queued lines, any invalid line gave 4, which says that an upload finishes the input.

**Cause.** The exit code came from the results' codes, and not from the reason for the stop.

**Fix.** A stop at an invalid entry gives 2 in place of 3 and 4.

**Test.** `outbox.txtar` in `test/commands`.

**Cost.** None.
