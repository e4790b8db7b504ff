# The TypeScript client never finished a slow upload

**Found by** an independent model-run test of clients.

**Symptom.** An entry of 400 kB got no receipt at 512 kbit/s. An oversized entry was not reported as `entry_too_large`.

**Cause.** A socket looks idle while the kernel drains its buffer, so each attempt was abandoned after 3 s.

**Fix.** The idle timeout grows with the request, by its duration at 32 kbit/s. Probes detect a silent node sooner. The size is
checked at signing.

**Test.** "a large entry is saved over a link of 512 kbit/s, and an oversized one is refused" in `client.test.ts`.

**Cost.** A node that answers probes but stalls a large request holds it for longer.
