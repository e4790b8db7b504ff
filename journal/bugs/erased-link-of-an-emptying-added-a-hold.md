# Erasing the link of an emptying put former contents under a hold

**Found by** an independent model-run test of erasure, on real processes, before any release.

**Symptom.** A container is emptied and then held. `erase --no-links` of the emptying is refused. After an erasure with links, the same command exited with 0, and the former contents got the hold.

**Cause.** The check gave every link of a packing the scope of inherited holds, but that of an emptying also has the container's own.

**Fix.** A link has the scope of its event.

**Test.** `TestLinkOfAnEmptyingIsCheckedLikeItsEvent`.
