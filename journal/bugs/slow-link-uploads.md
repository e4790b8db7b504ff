# Uploads made no progress on a slow link

**Found by** an independent model-run test of the clients.

**Symptom.** An outbox saved nothing at 512 kbit/s. A file of 30 MB at 8 Mbit/s was saved in pieces.

**Cause.** An outbox sent 1 MiB under one timeout. `append` gave its Writer 16 MiB at once, and each timeout ran from then.

**Fix.** A request has the size that the last one's rate sends in half a second, and a larger entry gets the time that it needs at 8 KiB/s. `append` keeps only as much input in its Writer as the link carries in an eighth of the timeout.

**Test.** `client.TestOutboxDrainsOverALinkThatNeedsLongerThanTheTimeout`, and `TestSendWindowFillsASlowLinkWithinTheTimeout` in `cmd/chainlog`.

**Cost.** A large input starts with up to ten short round trips.
