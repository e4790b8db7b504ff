# A subscription to recent entries needed the object store

**Found by** an independent model-run test of the clients, on 9733fbdfae7e.

**Symptom.** While the store was down, `/v1/subscribe?after=` got 503 if the proxy's own last delivery had been evicted.

**Cause.** The proxy had to prove that old cursor, and only bounded reads could use its second cursor file.

**Fix.** A subscription uses that file too while a majority confirms the head. `TestSubscriptionBeginsWhileAnEarlierDeliveryIsEvicted` shows it.

**Cost.** None. A bare `from` still needs both cursors, and any read needs one: if both are evicted, it waits for the store.
