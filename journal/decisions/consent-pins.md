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

A port inherits no streams and no pruned grants. It therefore asks the country's shard for a key's pins, unless each live grant is used, from the operator, or
from the issuer of a live used one. Trust on first use never starts from an inherited grant, except for what the creator or the root keys assigned.

| Option for a port that gets no answer | Result |
|---|---|
| Fall back to trust on first use after 0.5 s | The first design. A key whose own grant was pruned before the split took a stranger's. |
| Fail the call | Any stranger's grant would stop a key in a port that is cut off, and its revocations and `accept` too. |
| Inherit consent as a fact | Needs no answer, but the verifier's state lacks the use of pruned grants, so an audit could not check it. |
| List the grants that every answer would accept, and set `is_acceptance_incomplete` (chosen) | A client waits only if none of them allows its entry. An unpinned key's first entry under a broker's grant now needs a majority of the country's shard. |

A subject that a key used only in a port and one that it used only in the country's shard have no order. Preferring either log restores the former broker in one
direction of the change, so where the port has a grant of the second that overlaps the first, both need `accept` (`writerstate/port.go`).

At first a port did not ask if its own log accepted every live grant, so it took a sole grant that was issued there from anyone, and a former broker's late renewal.

| Option for a grant that was issued in the port | Result |
|---|---|
| Inherit consent at the split | It misses what the key does in the country's shard afterwards, and ports without a split. |
| Ask any one replica | One that is cut off lacks the key's latest entries, so the decision would depend on a fault. |
| Ask for a confirmed answer (chosen) | It also has the issuers from which the key takes any subject, which the country's shard finds by judging a hypothetical grant. It is empty only for a key that would accept anyone. An unpinned key's enrollment by a broker now waits while its port is cut off. |

`TestPortAndCountryShardAgreeOnANewGrant` gives both shards the same grant after 300 random histories. 171 failed before the change. Four still did while
the answer could only reject: an unused inherited grant made the port refuse a new subject from the key's own broker.

## Limits

- A new key with one grant cannot know whether its holder asked for it: the logs of an enrollment and of a stranger who came first are identical. Only a pin tells them apart. Requiring one would stop every deployed writer.
- Likewise, a second issuer's late renewal and a former issuer's unwanted one look the same. Without pins, both need `accept` if they could take entries from a later grant, and neither does otherwise.
- A grant that a key has used in a port, and its renewals while it is live, stay accepted there whatever the key does in other shards. Revoke it to end that.
- For a key that has never signed, a port can refuse what the country's shard would accept: another issuer's grant with the subject of an ended, unused one.

At feature level 1 an unpinned key still follows its subject to a new broker, as the released writers expect.

## Changed tests

| Test | Change |
|---|---|
| The four of `hasRenewal` | Replaced by `TestNoRenewalExtendsAGrantWhoseExpiryIsDisputed` and `TestWriterChangesToALaterRenewalBeforeItsGrantExpires`. |
| `TestNewKeyIgnoresAnUnsolicitedGrantThatIsItsOnlyOne` | Now `TestPinnedKeyIgnoresAnUnsolicitedGrantThatIsItsOnlyOne`. |
| `TestAcceptanceMatchesModelAndIgnoresCheckpoints` | Models the new rule, with and without a pin, for a key that has signed. |
| Four in which a key changes brokers by itself | Run at level 1. |
| `TestOnlyAGrantOfTheSameIssuerIsARepeat`, `TestRenewalPrecedesAnUnrelatedGrantWithTheSameSubject` | Require a refusal, and then `accept`. |
| `TestPortRefusesAnUnsolicitedGrantWithoutItsCountrysShard` | No longer expected to fail. |
| `TestBrokerChangeInAPortReplacesASubjectOfTheCountryShard` | No longer expected to fail. Requires a refusal of both brokers' grants, and the present one's use after `accept`. |
