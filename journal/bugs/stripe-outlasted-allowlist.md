# A stripe outlasted a change of the allowlist

- **Found by:** a model's review of the code.
- **Symptom:** A connection that was no longer authorized kept receiving a stripe while its key was a child of the same source, as it is if an allowed member shares the key.
- **Cause:** A tree names its children by key, and the address was checked only when the stream opened.
- **Fix:** Before each write of a stripe, a replica authorizes the connection, and a relay checks its address as it does for whole pages.
- **Test:** `TestStripeEndsForAConnectionThatIsNoLongerAuthorized`.
- **Cost:** One check in memory for each write, which was not measured.
