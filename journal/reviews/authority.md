# Review of revocations and consent

A model that wrote none of the code ran this review of [converging revocations](../decisions/converging-revocations.md) and [pins](../decisions/consent-pins.md).

## Fixed

Each test failed before its fix.

| Finding | Test |
|---|---|
| A key signed under a former broker's new grant, which c66c6c6 refused. | `TestFormerBrokerCannotRestoreItsSubject`. Two tests in its file have their released assertions again. |
| `accept --grant` pinned the former broker too. | `TestSecondIssuersPinMustKeepOrReplaceTheFirst` |
| Any reader could fill every shard's room for revoked keys. | `TestKeyThatCannotDelegateRevokesOnlyItself` |
| Any grant to a replaced signer hid `revocation_missing`. | `TestTrackerReportsAReplacedSignerThatHoldsAnotherGrant` |
| A full pool dropped revocations silently. | `TestTrackerReportsARevocationForWhichThePoolHasNoRoom` |
| A grant's description did not say that `read` ignores its types. | `TestGrantDescriptionNamesThePermissionsThatTypesDoNotLimit` |

## Limits and departures

| Case | Judgment |
|---|---|
| A new key without a pin takes its sole grant. | Agreed. An enrollment and a stranger who came first leave the same log, so only the holder can supply the fact. |
| A late renewal looks like a former issuer's grant. | Agreed, for the same reason, but the default must refuse. An issuer whose types are disjoint from the later grant's can still renew. |
| A port decides alone after 0.5 s. | Disagreed: the answer depends on a fault. Waiting would stop each key's first append in a port that is cut off. A port could inherit consent as a fact. [Fixed since](../decisions/consent-pins.md). |
| Brokers share 48 MiB, which 184,366 revocations fill. | Disagreed. A share for each broker needs its subtree in the fact, since keys and subjects are free. [Fixed since](../decisions/converging-revocations.md#room-for-revoked-keys). |
| Rotations and flattened copies from before the upgrade do not converge. | Disagreed, since the history has the rotations. `revoke` fails, but `status` passes. [Fixed since](../decisions/converging-revocations.md#grants-from-before-the-upgrade). |
| A forwarded revocation embeds no receipt. | Agreed, now that `status` reports it when another grant made its signer current. |
| A grant that an ancestor rotated is only named. | Agreed. The revoked key did not choose its successor. |
| A follower's entry can precede a revocation that the leader's node knows. | Agreed. No receipt or successful `revoke` yet says that this shard has it. |
| Inherited facts have no proof. | Agreed for crashes. A faulty majority could omit a bar or add a reinstatement, but a grant still needs its issuer's signature. |
| `append,read` takes types. | Agreed. They are enforced on appends, and a reader needs whole entries. `read --json` prints the signed `type_prefixes` without a label. |

## Checks

- With the released `hasRenewal`, `TestNoRenewalExtendsAGrantWhoseExpiryIsDisputed` fails. Without the node's check of types, so does `TestLibraryRevokesInACountryAndRefusesWhatTheCommandsRefuse`.
- In a country from c66c6c6, revocation worked before and after `upgrade finalize`. The bar survived a checkpoint and a restart, and `--reinstate` lifted it.
- A registry's comparison with the pool takes 0.12 ms for 1,000 revocations and 1.9 ms for 20,000. It repeats whenever the pool grows.
