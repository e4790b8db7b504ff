# A copy from c66c6c6 can equal its correction (open)

**Found by** a model's review of error declarations; it is a known issue.

**Symptom.** A correction changes only the transactions, lots or queries of an event's other keys. The holder of a key whose copies c66c6c6 narrowed is then unknown, or its correction stays withdrawn.

**Cause.** That release removed those elements and added no hash of them, so the two copies have the same bytes. Only the payload under the event's first key differs.

**Options, none built.** A query could read that payload from the copy's entry. But a row would then depend on another key's event: erasing that key would have to reduce every such row again, `holdings` would need
the same reads, and a large event has its first payload in another entry. Once that payload is erased, no node has the fact. Appending the correction with an `eventID` repairs the row.

**Test.** `TestStoredCorrectionOfOnlyTheTransactionsNamesTheHolder`, which is expected to fail.

**After the first key's erasure, no node has the right holder.** Take two logs with an event, its declaration and a third delivery, which is a repeat in one log and a correction of only the transactions in the other. They differ only in the payload under the first key, and the holders differ.
After that key's erasure each keeps a salted commitment, without the salt, so no node can tell them apart. Before it, a query could. But then erasing one shipment would change another's holder and links,
while a view's caches and the check for holds assume that it changes neither. That partial fix is not built.

**Tried: an unknown holder for every such withdrawn copy**, so that a correction that was delivered once gives no wrong holder. `applyLooseMatches` made each an uncertain hand-over, which changes no row.
`TestStoredCorrectionInAnyShardMakesTheHolderUnknown` then failed: a plain event and its declaration, the usual case, have the same row, and lost their right holder. A withdrawn fact has also lost its kind, so a withdrawn packing would hide a holder too. It was undone.

**Reviewed, and not built: reading the first payload at query time, for an ambiguous row only.** The ambiguous rows are not few. A correction that was delivered once leaves the row of a plain event and its declaration, as the attempt above showed.
So every withdrawn copy of that release would need its entry, often from the object store, in `get`, in the scan and both indexes of `holdings`, and in the check for holds. And the erasure of the first key would then withdraw that correction again,
which changes another shipment's holder or container without any check. The design trades a stable error for one that an erasure brings back.

**Untried.** Those reasons are speed and complexity, and do not show that no fix exists. A query could read the first payload, and once that is erased answer with an unknown holder and the holds of both readings. No answer would then be wrong.
