# Writers passed two payloads that the custody rules misread

**Found by** an independent model-run test of the clients, as leads. The first was then repeated on real processes, and the second in the writers' checks.

**Symptom.** A `DELETE` that listed one child as `children` or `epcis:childEPCs` emptied its container, so the other children lost its hold. A hand-over whose payload began with a byte order mark was saved, and ignored.

**Cause.** The writers' check knew neither name, and took a payload with that mark for one that is not meant as JSON.

**Fix.** Go and TypeScript refuse both. Those names pass beside a known list of children, where nothing is emptied, and the mark passes before any payload without a custody member.

**Tests.** The shared vectors in `testdata/payload_vectors.json`, and `TestByteOrderMarkIsRefusedOnlyBeforeCustodyMembers` with its TypeScript form. The Go tests fail without the fix.

**Cost.** Such a writer must correct its payloads. Stored events count as before. A list under an arbitrary name still passes, since it may be an extension.
