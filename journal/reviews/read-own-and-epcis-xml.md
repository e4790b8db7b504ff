# Review of read-own, time ranges and EPCIS XML

Model-reviewed, by a reviewer that wrote none of them.

## Read-own and parties

| Question | Result |
|---|---|
| Does any read path serve a competitor? | Every check of `read` in nodes, views and relays is unchanged, except in `GetRecords` and `CheckReadPermission`. `TestCompetitorReadsNothingOnAnyPath` calls each method of the API by reflection, so it also covers later ones. |
| Does an answer reveal another party's data? | **Yes, fixed.** A party could pack a shipment of its own into any container, and read that container's hold from `customs_hold`. `TestPackingIntoAnotherPartysContainerRevealsNoHold` failed before the fix. |
| Does a stored entry's verdict change? | No. The new form starts with a permissions byte of 0, which was malformed, and bit 64 stays malformed in the old form. An entry without a party takes the same branches of `CheckWithin`. |
| Does a stored row change? | No. A fact without a party has a field of length 0, as before, and the identity is extended only for a party. The view's version stays 6. |
| Is the guide's example safe? | Its grant had no `--types`, so the broker could release a customs hold. The example now has them. |

Agreed: judging claims at query time, in the log's order. One leak remains, of the same kind as a condition's: a party that packs into another's container loses the shipment at that container's next hand-over, and so learns that there was one.

## EPCIS XML

GS1's public repository gave 36 accepted documents, and 8 refusals of files without events. 64 of the events pair with a JSON example by time, first key and type.
In 62 of them every key and every custody fact but the identity is equal. In the other two the JSON example has a `childQuantityList` that the XML event lacks.
The remaining differences that were inspected are in sensor data and extensions, where the examples differ. `FuzzXMLConvertsToValidJSON` ran 514,000 inputs without a failure. No defect was found.
