# A killed `restore --from-store` refuses its repeat (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The repeat fails with `already_exists`. Moving the data directory aside, as the message says, works.

**Cause.** Only a restore that ends with an error deletes what it has written, and nothing tells the storage of a killed one from a node's own.

**Undone.** 9b19398c marked the directory with a lock file, and let the repeat delete a marked storage that had no write-ahead log. A second independent model-run test made it delete the records of a node
that had run an earlier release there and then lost its log, and the storage of a node that was running. The refusal loses nothing.

**Test.** `TestRestoreFromTheStoreContinuesAfterAKill` is the expected failure.

An interrupted `init` or `restore --topology` also refuses a directory that has the country. Those generate keys, and no document promises a repeat.
