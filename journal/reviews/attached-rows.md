# Review of rows in shared memory (470bbff)

Model-reviewed.

## Found

| Defect | Result |
|---|---|
| After a change of `SharedMemoryDirectory`, which the changelog recommends, the rows stayed in the earlier directory, and no tombstone reached them. | Fixed: removal follows the reference file into any root. `TestViewDeletesItsRowsInAnEarlierSharedMemoryDirectory` failed before. |
| `Close` during a rebuild left content whose tombstone the view had applied. | Fixed: it deletes the shared rows, so that start is cold, as it was in c66c6c6. `TestCloseDuringARebuildLeavesNoErasedContent` failed before. |
| A benchmark worker on a separate host deleted its cache directories, but not their rows. | Fixed; found by reading, and has no test. |
| c66c6c6 documents a save on `Close`. The changelog did not say that a planned reboot loses it, or that a busy view without attesters may then wait for a snapshot. | The changelog says so, with the upgrade step. The regression remains. |

A kill during a rebuild still leaves the row's content until the next start. The pending row's state feeds `GetRetention` and the index's `OldState`,
so clearing it needs a second, private copy of the row. The documented limit for a view that is down covers this.

## Checked

- Attaching while payloads are missing: a new test, which passed unchanged.
- Another history, key or `Version`: attached rows pass the saved state's checks of the head and the chain hash, and open the same stream. Read, and covered by `TestDamagedOrForeignSharedRowsAreRefused`; `recover` itself was not run.
- The user's directory is checked with `Lstat` for type, owner and mode, so a symbolic link or another user's directory leads to private memory. Files have mode 0600.
- The three changed tests are as strict. The two without shared memory keep their seeds and assertions, and new tests cover the shared mode.
