# Keys outside the process

## Problem

Root and operator keys had to be unencrypted files, although officials keep such keys in an HSM or on a smart card.

## Options

| Option | Result |
|---|---|
| Link a PKCS #11 library | Not built. It needs cgo, and a vendor's module in every process. |
| Run a signing command | Not built. It needs a protocol of our own, and a process for each TLS handshake. |
| `crypto.Signer` in Go, and an SSH agent for the commands | Chosen. An agent's Ed25519 signature is the plain one, `golang.org/x/crypto` has the client, and a public key in place of the key file needs no new flag. |

## Decisions

- `entry.Signer` stays a struct, and `Sign` keeps its results, so existing programs compile. `TrySign` adds the error. A key in memory pays one nil check.
- Every external signature is verified. A wrong one would otherwise be stored in an outbox or a proposal, and be refused much later as `invalid_signature`.
- Every failure has the code `unavailable`, whatever the signer returned. A Writer treats most other codes as a shard's verdict, and could report an entry of unknown outcome as refused.
- A Writer signs after it has numbered a batch. After a failure those numbers become fillers, as after a timeout. It never signs with an external key on the goroutine of `AppendAsync`.

It was tested with OpenSSH's agent and software keys, not with a hardware token.
