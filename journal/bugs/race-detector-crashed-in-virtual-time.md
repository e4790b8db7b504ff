# The race detector crashed in tests with virtual time

**Found by** a model-run CI run, as a SIGSEGV in the whole-path simulation.

**Cause.** In Go 1.26, all timers of a `testing/synctest` bubble use one context of the race detector (`unlockAndRun` in `runtime/time.go`). A timer that is already due runs on
the thread that sets or reads it, so two processors can use that context at once. Every test with a bubble is exposed.

**Fix.** `testutil.RunBubble` replaces `synctest.Test`, and leaves one processor for the rest of the test if the race detector is enabled. Other tests of the same package keep all processors.

**Test.** `TestConcurrentExpiredTimersOfABubbleAllFire` crashes under `-race` without that limit.

**Cost.** Under the race detector, these tests use one core each.
