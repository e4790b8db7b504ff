# Without a pin, consent can need a fact that the shard lacks

**Found by** independent model-run tests and reviews of [consent](../decisions/consent-pins.md). These cases are open, and a pin avoids each.

A key that signs under an unwanted grant writes under a stranger's subject. In each row, two histories give the answering nodes the same data and need opposite answers.

| Case | Same data, opposite answer | Choice | Test |
|---|---|---|---|
| A broker's unused grant in a port, while the country's shard has no majority | It is a stranger's, and the key's own grant was pruned before the split or issued after it. | Wait | `TestInheritedGrantWaitsForTheCountryShardUnlessAccepted` |
| The creator's first grant, in the same outage | The key has written under a second operator in the country's shard, perhaps after the split, or it is new. | Accept, or no port could enroll a key alone | `TestPortRefusesAGrantFromTheCreatorThatTheKeyRefusesInTheCountrysShard` |
| A late renewal, after the key has used another broker's grant | The holder has left the first broker, which restores its subject unasked. | Require `accept` | `TestKeyWithoutAPinAcceptsALateRenewalOfItsEarlierSubject` |
| One subject used in a port and another in the country's shard | The change of brokers went the other way. The logs have no common order, and each has its own clock. | Require `accept` | `TestKeyWithoutAPinAcceptsInAPortTheSubjectThatItUsedLast` |

Waiting in the second case was built and undone. Its test passed, but `TestPortWithoutItsCountrysShardListsTheGrantsThatDoNotDependOnIt` failed: no new key that the creator had granted could write in the port during the outage.

Inheriting the keys' use at the split would narrow the first two, but not cover later entries. Requiring pins would stop every deployed writer.
