# `erase --from-file` took the answer of a query for an event

**Found by** an independent model-run test of the consumers' commands, on real processes.

**Symptom.** The output of `holdings --json`, given to `erase --from-file`, erased none of the listed keys, and did erase the unrelated event at the shard's head. The command exited with 0.

**Cause.** A line with a `position` and no `key` named the only event of that entry. The answers of `holdings`, `get` and `digest` all have a `position`.

**Fix.** A line names an event only with `position` and `index`, as the manual has always said. Of the commands' lines, only those of events have an `index`.

**Test.** `TestPositionWithoutAnIndexNamesNoEvent`.

**Cost.** A file with bare positions needs `"index":0` in each line.
