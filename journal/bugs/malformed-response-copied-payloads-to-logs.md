# An object store's malformed response copied payloads to logs

**Found by** a model that read Go's HTTP client after [a similar bug](store-error-copied-payloads-to-logs.md), and then reproduced with a test server.

**Symptom.** If a store's response had broken framing, bytes of its body appeared in the error of a read, or in a line on standard error.

**Cause.** `net/http` quotes a malformed status line, header or trailer in its error. It also logs the bytes that follow a response's stated end, through package `log`.

**Fix.** The bucket's transport truncates an error before its first quotation mark, unless it is about a certificate. The command removes the bytes from that log line.

**Tests.** `TestS3ErrorOmitsTheBytesOfAMalformedResponse` and `TestLogOmitsTheBytesAfterAResponse`, which also fails if a Go release rewords the line.

**Cost.** Such an error no longer shows what the store sent.
