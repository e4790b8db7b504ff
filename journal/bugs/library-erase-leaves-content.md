# `Client.Erase` leaves content

**Found by** a model-run code review, and confirmed by an independent model-run test on real processes.

**Symptom.** `Client.Erase` returned a receipt, and after `compact`, `history` still printed an event under an unlisted spelling, or a port's event from before its opening.

**Cause.** The search for unlisted spellings was in the command, and the refusal for a port's predecessor in a package that only the command used.

**Fix.** That package moved into `client`. `Erase` and the command both call `PlanErasureRequest` and `AppendErasure`, and `submit` uses the same check for holds.
The refusal for a predecessor now covers its unlisted spellings too.

**Test.** `TestLibraryErasesWhatTheCommandErases`.

**Cost.** `Erase` reads the keys' events, and for a port searches its country's shard. It refuses a port's key that has events there, where it used to erase a part.
The exported helpers of the former check, such as `FindErasedHolds`, are gone; no document named them.
