# Writers and outboxes trusted a grant position that a restore had reused

**Found by** an independent model-run test of clients.

**Symptom.** After a restore, grants were issued again and one got the former position of another. An outbox then failed for good with `wrong_key` or `type_not_allowed`, and a Writer refused every entry with `permission_denied`. A session's first entry could also be saved under a grant that the key's pins reject.

**Cause.** An entry names its grant by position alone. The clients took a denial for a verdict in every history, and each `wrong_key` for a rotation.

**Fix.** After a denial they look at the grant that now has the position. If it does not allow the entry, or the key never held it, a majority's refusal ends the session and the entries are signed again. A client with pins also asks a majority before it sends a session's first entry on a new connection or in a later upload. The TypeScript Writer already drops its grants after each failure, and needed no change.

**Test.** `TestOutboxSignsAgainIfAnotherGrantHasItsGrantsPosition`, `TestWriterSignsAgainIfAnotherGrantHasItsGrantsPosition`, `TestOutboxDoesNotUseAnUnpinnedGrantAtItsGrantsPosition`, `TestWriterDoesNotUseAnUnpinnedGrantAtItsGrantsPosition`.

**Cost.** One query after each denial, and the pin check.

**Open.** A Writer checks its pins on each new connection, and a restore restarts the nodes. If a connection outlived one, nothing would prompt the check. `TestWriterDoesNotSignUnderAnUnpinnedGrantAtItsGrantsPosition` is the expected failure, with a fake cluster.
