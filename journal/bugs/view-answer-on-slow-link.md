# A large answer of a view timed out on a slow link

**Found by** an independent model-run test of the clients.

**Symptom.** At 2 Mbit/s, `holdings` of 100,000 keys failed after 12 s with "no answer from a view".

**Cause.** One deadline covered the wait for the position and the transfer.

**Fix.** The timeout spares a response that is still arriving.

**Test.** `TestTimeoutEndsOnlyAStalledResponse`.

**Cost.** A query can outlast `--timeout` while it receives data.
