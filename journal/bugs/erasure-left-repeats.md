# An erasure with links left an event's repeats, and revived a withdrawn hand-over

**Found by** an independent model-run test of erasure, on real processes, before any release.

| Symptom | Cause | Fix |
|---|---|---|
| If the event had a UUID as its `eventID`, its repeats and declarations kept the personal data. No warning named those that were not adjacent. | `LinkPlanner.ListMatches` lists only what a label matches, and such a link needs none | The planner also groups events by their exact identity, and plain hand-overs with an event time by their payload |
| A file of 1,001 events, whose second tombstone a legal hold refused, made a withdrawn hand-over count again. A repeat of the command exited with 0, and left the declaration and the wrong holder. | The repeats' targets followed all named ones, and a stub has no matches. The former planner kept a key's targets together; its test was deleted with it. | One tombstone has each group. A group of over 1,000 ends with its named event, so that a repeated erasure finds the rest. |

An event that states nothing about custody gets no link, and its repeats stay unless they are named. The manual now says so.

**Tests.** `TestErasureWithLinksCoversRepeatsAndDeclarations`, `TestErasureWithLinksThatIsSavedInPartChangesNoHolder` and `TestResultsHaveTheMatchesOfTheirTombstonesBesideRepeats`.
