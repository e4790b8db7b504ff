# A writer could prevent the legal hold of its own key

**Found by** an independent model-run test of legal holds, on c3ed626f.

**Symptom.** A broker appended 14 packings that listed 280,000 invented children of its container. `legal-hold place` then failed with `limit_exceeded`, and nothing could hold that key.
A chain of 500 nested containers made the command take 11 s on three shared cores, since it reads one level at a time.

**Fix.** `--named-only` holds the named keys without their contents and containers, and the refusals name it. It took 0.14 s for that container.
The command does not fall back by itself, since its success would then suggest that the contents are held.

**Test.** `TestNamedOnlyLegalHoldOmitsContentsAndContainers`.
