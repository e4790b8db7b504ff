# The proxy did not restart on a full disk

**Found by** an independent model-run test of the clients.

**Symptom.** It failed with "no space left on device", so it neither served reads nor uploaded its queue.

**Cause.** An atomic replacement of `token` or `url` needs space for a second file.

**Fix.** If that fails, the proxy deletes the outdated file and writes again.

**Test.** `TestListenReplacesTokenOnFullDisk`.

**Cost.** None. A first start still needs space, as does one from which another process takes the freed block.
