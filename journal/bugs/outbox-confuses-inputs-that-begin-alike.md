# An outbox confuses inputs that begin alike

**Found by** independent model-run tests of writers, consumers and clients.

**Symptom.** With truthful flags:

- After a restore, a new `gate_in` took the place of an equal lost one, so three scans gave two events.
- A piped repeat of a refused release was appended as a new line, after a later hold.
- The advised `--assume-repeat` of `[in, out]` continued a later input `[in]`, and appended `out` twice.
- The advised retry of an interrupted `[out, in]` took `in` for a line of an earlier input, and dropped it.

**Cause.** `decideLine` guessed for lost and refused entries, since it assumed that their input is never repeated. And `--assume-repeat` was applied to every unfinished input, and to the latest with the run's first line, although it does not say which input is repeated.

**Fix.** A line that equals one of another input is ambiguous in every state. Under `--assume-repeat` the matcher follows all inputs that have the run's lines so far. It stops where one has the next line and another may continue with an equal one.
If the run begins like a known input, the flag covers no other input, except at the line where the previous run stopped.

Choosing one input at the start, by the reason for its retry, failed 23 of 200 seeds of the model: a success then finished the wrong input. So an input's state changes only once the run can be no other's.

An input that was read to its end may continue too, since a pipe's source can end early. So each retry of `[in, out]` stops once while an offline `[in]` is remembered.
The first fix kept one preference: an interrupted input went before one that had exited with 0. A repeat of the finished one then appended its later lines again. Nothing distinguishes the two runs, so the preference is deleted
and the run stops. `TestRepeatOfAFinishedInputIsNotTakenForAnInterruptedOne` was its expected failure. `TestRetryOfANewInputDoesNotRepeatTheEarlierEqualOne` now requires that stop, and the same log after its answer.

**Tests.** `TestLogHasEachEventOnceAfterRetriesInAnyOrder` is the model; 400 seeds passed once. The four cases are `TestNewLineIsNotTakenForALostOne`, `TestPipedRepeatOfARefusedLineDoesNotFollowALaterEvent`, `TestRepeatThatFitsTwoUnfinishedInputsStops` and `TestRetryOfAnInterruptedInputTakesNoLineOfAnotherInput`.

**Cost.** More stops with exit code 2 for lines without an `id`. One more member in an input's record, and one lookup for each line and each input that still fits.
