# `holdings` omitted a child that returned during the first page

- **Found by:** an independent model-run review of the earlier fixes.
- **Symptom:** For a party with over 100,000 keys, `holdings` omitted each child of an expired container that got a new row during the first page.
- **Cause:** The history index got the container only after the container's page, and on the child's page the child had no hand-over of its own.
- **Fix:** A later page of candidates also lists each visited key with a parent in the history index.
- **Test:** `TestPagesCoverAChildOfAnExpiredParentThatReturnsDuringTheFirst`.
- **Cost:** Later pages are longer by those keys, most of which the client would load as contents anyway.
