# A killed `restore --from-store` refused its repeat

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The repeat failed with `already_exists`, although the help says that an interrupted restore continues.

**Cause.** Only a restore that ends with an error deletes what it has written, and nothing told the storage of a killed one from a node's own.

**Fix.** The restore holds a lock on the file `restore-incomplete`. A repeat that finds that file unlocked, and no write-ahead log, deletes the storage and starts over.
A node's start and a restore from a backup delete the file first. An earlier release does not, but creates the log, which the restore now creates last.

**Test.** `TestRestoreFromTheStoreReplacesOnlyTheDataOfAnInterruptedOne`.

**Cost.** One file during the restore. `restore --topology` and `init` generate keys, and still refuse a directory that has the country. Neither promises a repeat there: the help of `restore` asks for a directory without the country, and the refusal says to choose another.
