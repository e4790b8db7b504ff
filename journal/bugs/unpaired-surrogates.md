# Unpaired UTF-16 surrogates merged two keys

**Found by** an independent model-run test of the commands' input.

**Symptom.** Two keys of a UTF-16 file that differed in an unpaired surrogate were both saved with U+FFFD.

**Cause.** The decoder of `x/text` replaces invalid input. `encoding/json` does the same to an escape in an EPCIS identifier.

**Fix.** `internal/codec/textinput` turns invalid UTF-16 into invalid UTF-8, which each reader refuses. An EPCIS identifier with U+FFFD is refused.

**Tests.** `TestUTF16LineWithUnpairedSurrogateIsRefused`, `TestDocumentWithUnstorableEventIsRefused`.

**Cost.** None.
