# `erase` erased another key, or none, and printed `saved`

**Found by.** An independent model-run test of erasure.

**Symptom.** A key that ended in spaces in `--from-file` erased the unpadded key. A mistyped `--key` printed `saved`.

**Cause.** `erase` trimmed each line, and appended its tombstone without looking at the log.

**Fix.** It refuses a padded key that is not a JSON string, [reports each target's matches](../decisions/erase-targets.md), and has `--dry-run`.

**Test.** `test/commands/testdata/script/erase_targets.txtar`.

**Cost.** A million keys took 26 s instead of 6. `erase` exits with 3 if no key matches.
