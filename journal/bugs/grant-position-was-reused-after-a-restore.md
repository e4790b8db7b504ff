# Writers and outboxes trusted a grant position that a restore had reused

**Found by** an independent model-run test of clients.

**Symptom.** After a restore, grants were issued again and one got the former position of another. An outbox then failed for good with `wrong_key` or `type_not_allowed`, and a Writer refused every entry with `permission_denied`. A session's first entry could also be saved under a grant that the key's pins reject.

**Cause.** An entry names its grant by position alone. The clients took a denial for a verdict in every history, and each `wrong_key` for a rotation.

**Fix.** After a denial they look at the grant that now has the position. If it does not allow the entry, or the key never held it, a majority's refusal ends the session and the entries are signed again. A client with pins also asks a majority before it sends a session's first entry on a new connection or in a later upload. The TypeScript Writer already drops its grants after each failure, and needed no change.

**Test.** `TestOutboxSignsAgainIfAnotherGrantHasItsGrantsPosition`, `TestWriterSignsAgainIfAnotherGrantHasItsGrantsPosition`, `TestOutboxDoesNotUseAnUnpinnedGrantAtItsGrantsPosition`, `TestWriterDoesNotUseAnUnpinnedGrantAtItsGrantsPosition`.

**Cost.** One query after each denial, and the pin check.

**A connection that outlives the restore.** At first a Writer checked its pins only once on each connection, so one that had connected and stayed idle signed under the other grant.
The check now also has to be later than the call that queued the session's first entry. Later entries continue the session, which no other grant has.
`TestWriterDoesNotSignUnderAnUnpinnedGrantAtItsGrantsPosition` was the expected failure. A Writer with pins pays one round trip to a majority for its first entry after `Connect`, and for each turn on a shared stream.
