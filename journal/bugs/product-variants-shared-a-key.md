# Product variants shared one key

**Found by** an independent model-run test of the clients, on real processes. 9733fbdfae7e has it too.

**Symptom.** `/01/GTIN/22/2A` and `/01/GTIN/22/2B` were both stored as the bare GTIN, so the release of one lifted the hold of the other.

**Cause.** Normalization drops the qualifiers 22 and 8019, and writers refused only a misplaced one of those that it keeps.

**Fix.** `epcis.CheckKey` and its TypeScript form refuse a link whose only qualifier is one of these, so writers, queries and `erase` do. Beside a lot or serial number, the variant adds nothing to the key, and the link is accepted as before.

Keeping the qualifier in the canonical key was rejected. Replicas judge a key by that function, so stored verdicts would change. And the holds that are stored under the bare GTIN would no longer show on a variant.

**Test.** The shared vectors in `testdata/payload_vectors.json`, which fail without the fix.

**Cost.** A writer that names a variant must use the product, a lot or a key of its own. Stored events count for the product, as before, and the refusal of a query names that key.

A GS1 key without an EPC URN, such as a model number (`/8013/`), is not normalized at all, so its links on two hosts are two keys. That merges nothing. Normalizing it would change stored verdicts too, and the custody rules now name it among the unchanged keys.
