# A repeat with a respelled list hid a customs hold

**Found by** an independent model-run test: 10 units of a lot are packed, 5 are unpacked, and that unpacking is delivered again with `"5"`. The lot left its held container.

**Cause.** A narrowed copy has only a hash of the event's other objects, and that hash covered their spelling.

**Fix.** If the lists are not canonical, the copy also carries the hashes of their canonical form, which give `Identity.Canonical`. `Exact` and `Loose` are unchanged, so stored copies match as before.
An answer joins the loose groups of all spellings of one event (`spellingIndex`), so a respelled declaration matches too. This is part of custody version 9.

| Rejected | Why |
|---|---|
| Only the canonical hash in new copies | An exact repeat of a stored, respelled event would count again. |
| Ignore the other objects | Two scans in one second that each unpack 5 of a lot would count once. |
| A canonical `Loose` | A loose declaration would no longer match a stored copy (`TestLooseDeclarationWithdrawsAStoredCopyWithAQuantityAsAString`). |
| Refuse such events | Serializers write them. |

**What remains.** Copies that a release has narrowed have no canonical hash, and cannot get one: `TestRepeatOfAStoredCopyWithARespelledQuantityCountsOnce` is expected to fail.
A respelled declaration that *precedes* a final event does not keep that row from expiring, since the row's filter of declarations has only `Loose`.

**Tests.** `TestRepeatThatRespellsAListCountsOnce`, `TestDeclarationThatRespellsAListWithdrawsItsEvent`.
