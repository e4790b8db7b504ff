# Consent by pins

## Problem

Anyone with a grant can issue one to any key. Nodes inferred which a key wanted from the order of its entries and the ends of its grants, and admission had a second
rule for renewals. A late renewal was refused, a stranger's 129 pruned grants blocked a new subject, and a forged renewal extended an expired grant.

## Decision

A client states pins of issuer and subject, and `writerstate/consent.go` applies them without I/O. A stated pin does not lapse, so `accept` takes a second issuer's only with `--add` or `--replace`.
Those that a key's entries imply did not lapse at first either, and a former broker could then restore its subject. Such a subject now ends for the entries that its replacement allows.

| Option for a client without pins | Result |
|---|---|
| Pin its live used grants, or a sole candidate | Once its own grant is pruned, a new process takes a stranger's as the sole one. The released nodes refused that. |
| Save pins automatically | A library client or a container may have nowhere to write. |
| Record each key's first use in the state | It grows with every key ever used, and needs a marker entry in every shard. |
| Take the pins of all grants that it has signed under (chosen) | Needs the history lookups that existed. Their limit is now for each broker, so a stranger exhausts only its own. |

A port inherits no streams and no pruned grants. It therefore asks any replica of the country's shard for a key's pins, at that key's first use and when a grant is
in doubt. Waiting for an answer would tie a port to its country, so after 0.5 s its own history decides. An unpinned key is then back at trust on first use, which is a known issue, and a pinned one can only refuse more.

## Limits

- A new key with one grant cannot know whether its holder asked for it: the logs of an enrollment and of a stranger who came first are identical. Only a pin tells them apart. Requiring one would stop every deployed writer.
- Likewise, a second issuer's late renewal and a former issuer's unwanted one look the same. Without pins, both need `accept` if they could take entries from a later grant, and neither does otherwise.

At feature level 1 an unpinned key still follows its subject to a new broker, as the released writers expect.

## Changed tests

| Test | Change |
|---|---|
| The four of `hasRenewal` | Replaced by `TestNoRenewalExtendsAGrantWhoseExpiryIsDisputed` and `TestWriterChangesToALaterRenewalBeforeItsGrantExpires`. |
| `TestNewKeyIgnoresAnUnsolicitedGrantThatIsItsOnlyOne` | Now `TestPinnedKeyIgnoresAnUnsolicitedGrantThatIsItsOnlyOne`. |
| `TestAcceptanceMatchesModelAndIgnoresCheckpoints` | Models the new rule, with and without a pin, for a key that has signed. |
| Four in which a key changes brokers by itself | Run at level 1. |
| `TestOnlyAGrantOfTheSameIssuerIsARepeat`, `TestRenewalPrecedesAnUnrelatedGrantWithTheSameSubject` | Require a refusal, and then `accept`. |
