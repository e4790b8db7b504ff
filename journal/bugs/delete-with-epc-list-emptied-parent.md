# A `DELETE` that named its children in `epcList` emptied the parent

- **Found by:** an independent model-run test, as a lead that was seen once.
- **Symptom:** An `AggregationEvent` unpacked one of two parcels, with `epcList` in place of `childEPCs`. The other parcel lost its container, and with it that container's hold and later holders.
- **Cause:** The import and the children's facts took the objects of every list for children. The parent's facts looked only at `childEPCs` and `childQuantityList`.
- **Fix:** A `DELETE` empties its parent only if no list names another object.
- **Test:** `TestDeleteEmptiesParentOnlyIfItListsNoOtherObject`.
- **Cost:** It is part of version 4 of the view, and also applies to stored events.
