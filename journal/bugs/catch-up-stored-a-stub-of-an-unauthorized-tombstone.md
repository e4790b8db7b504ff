# A catch-up stored the stub of an unauthorized tombstone

**Found by** a model-run review of the verified batch, as a suspicion. A unit test now shows it. It needs a malicious leader.

**Symptom.** The leader states the root of an invented history, in which a key without a grant erases a true event. The catch-up stored that event as a stub, and failed only at the tombstone.
The replica then lacked the content. Readers refuse such a stub, so no answer was wrong. A scrub finds it only once the true log has reached the cited position.

**Cause.** A stub was checked against its tombstone's inclusion and signature. The tombstone's verdict came later, when the replay reached it.

**Fix.** Before it stores a page with stubs, a catch-up judges the records through the last cited tombstone, with a second verifier. That one keeps its position across failed attempts, so an unreliable link
still makes progress, and it reads at least one record under each new target, so that its verdicts are of that history.

**Test.** `TestCatchUpStoresNoStubOfAnUnauthorizedTombstone`.

**Cost.** A catch-up fetches and verifies the records between a stub and its tombstone twice, and holds a second state. One without stubs is unchanged.
