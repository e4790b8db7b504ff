# The external reproductions after level 5 and the migration

An independent model-run suite has 361 scripts on real processes, without those for load and limits. On 8bc4f128, 352 were right, some after the adaptations below.

| Scripts | Result |
|---|---|
| 14 grant hold types to ordinary keys | Adapted: those grants also name `hold`. Unadapted, they fail or pass vacuously. Two more pass vacuously, and pass after the same change. |
| 2 name custody version 8 | Adapted to version 9. |
| Those that upgrade a running country of level 1 | Adapted: stop the country, start the new nodes, and run `upgrade migrate`. |
| 2 revoke a broker after such an upgrade | Adapted to revoke before the migration. Afterwards, an adopted holder outlasts its broker. |
| 7 mix c66c6c6 with this version in one running country | Not right: nodes now refuse that mix. Six passed when the author of the migration ran them against 8709d7a4, where they no longer reach level 1. The seventh expects consent at level 1, and is obsolete. |
| 2 show known refusals | As on 8709d7a4. |

The suite's promise checker has not been adapted. It needs the long form of permissions, the hold rule's entry and change, and `hold` in its grants.
