# A Writer refused entries from what it had learned before they were queued

**Found by** a model-run fault campaign and an independent model-run test of clients, on 9733fbdfae7e. c66c6c60ddc0 has the first case too.

**Symptom.** For a second or two after a refusal, a Writer refused entries that a new grant allowed. After a restore had lost its grant, it refused every entry
for good if the repeated grant got the same position.

**Cause.** It trusted its list of grants for a second after the response, and a verdict on a grant's position for its whole lifetime.

**Fix.** A list refuses only the entries that were queued before it was requested, and a verdict only those that were queued before it. Older verdicts still
steer the choice among several grants. The constant of one second is gone.

**Tests.** `TestWriterUsesAGrantThatFollowsARefusalAtOnce` and `TestWriterUsesAGrantAtThePositionOfAnEndedOne`.

**Cost.** Each refusal of a later entry takes a new connection. Entries that wait together share one.
