# `flatten` omitted the grant from a scanner's next broker

Found by an independent model-run review of the changes to grants. Once the old broker's grant had expired, the scanner could append to the country's shard but not to the port.

- **Cause.** The copy dropped every delegated grant that its key had not accepted yet, without a notice.
- **Fix.** It keeps one with the subject of an accepted grant, under which the key would continue in the source too, and names the others.
- **Test.** `TestFlattenCopiesTheGrantFromAScannersNextBroker`.
- **Cost.** In the port the key may use that grant at once, for an entry that its earlier grant does not allow.
