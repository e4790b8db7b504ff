# Expiry beside live traffic

A checkpoint removed its expired rows at once. In 30 minutes of ever-new keys, with about 45,000 expiring at each checkpoint, the visible p99
of those seconds was 230 ms against 23 to 29 in the others. Removing 50,000 of a million rows took 176 ms, of which 58% filled
the slabs' holes and returned their memory.

| Option | Result |
|---|---|
| Defer only the filling of holes | Not built. By the profile, 75 ms would remain, and the index's work. |
| Hide the rows, and remove 32 between two commits | Chosen. The checkpoint scans the pages' lists for 4.5 ms; the total work is the same. |

The scan counts the hidden rows, because attesters must agree on the row count that sets the snapshot cadence. Lookups and captures
skip them, and a new event of such a key replaces its row. An index is the application's and cannot hide anything, so its queries wait, as
they do for a key's second reduction. A save waits too: it would keep an expired row whose later erasure the table no longer sees.

Afterwards, in six periods of 5 minutes on a shared machine, the median visible p99 of a checkpoint's second was 29, 31, 24, 12, 32 and 13 ms, against 37, 18, 22, 10, 21 and 7 in the others.
