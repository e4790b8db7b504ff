# The TypeScript client never finished a page on a slow link

**Found by** a model that read the code, and then reproduced on real nodes.

**Symptom.** At 384 kbit/s and a timeout of 20 s, `readShard` failed with `timeout` at a page of 1 MB. With the default timeout, a full page needs about 1.1 Mbit/s. Searches had the same deadline.

**Cause.** One deadline covered a page with all its retries, whether or not bytes arrived.

**Rejected.** Smaller pages do not help with one large entry.

**Fix.** The deadline of a page, a list of positions or a batch of records does not count the time in which the response arrives at 32 kbit/s or more, for up to 8 MiB.

**Tests.** `slow_link.test.ts`.

**Cost.** A faulty replica that trickles its response can delay a page by up to 35 minutes, where the read used to fail. The registry is still read within one fixed deadline, since its sources are not authenticated.
