package entry

import (
	"unicode/utf8"
)

// Validate checks every rule of the format that needs neither the shard's state nor cryptography.
// An entry decodes exactly if it passes. The error has CodeEntryTooLarge or CodeMalformedEntry.
func (e *Entry) Validate() error {
	if err := e.validateHeader(); err != nil {
		return err
	}
	if err := e.validateSignatureList(); err != nil {
		return err
	}
	return e.ValidateFields()
}

// ValidateFields is the part of Validate that applies before an entry has a sequence number and
// signatures. An unsigned entry's size is counted with one signature.
func (e *Entry) ValidateFields() error {
	size := 2 + getVarintSize(e.Grant) + 1 + getVarintSize(e.Sequence) + 4
	size += 1 + max(len(e.Signatures), 1)*signatureBytes
	if e.Kind == KindEvents {
		if len(e.Events) > MaxEvents {
			return Errorf(CodeEntryTooLarge, "entry has %d events, the limit is %d: split it", len(e.Events), MaxEvents)
		}
		size += getVarintSize(uint64(len(e.Events)))
		for i := range e.Events {
			if err := e.Events[i].validate(i); err != nil {
				return err
			}
			size += e.Events[i].getEncodedSize()
		}
	} else {
		fields := e.getFields()
		if fields == nil {
			return newMalformedError("entry of kind %s does not have that kind's fields", e.Kind)
		}
		if err := fields.validate(); err != nil {
			return err
		}
		size += len(fields.appendEncoding(nil))
	}
	if size > MaxEntryBytes {
		return newEntrySizeError(size)
	}
	return nil
}

func (e *Entry) validateHeader() error {
	if !e.Kind.NeedsGrant() {
		if e.Grant != 0 || e.Stream != 0 || e.Sequence != 0 || e.Session != 0 || e.Continues {
			return newMalformedError("%s entry has a nonzero grant, stream, sequence, session or continues flag", e.Kind)
		}
	} else if e.Sequence == 0 && (e.Kind != KindSplit || e.Stream != 0 || e.Session != 0 || e.Continues) {
		return newMalformedError("sequence is 0: sequence numbers start at 1")
	}
	return nil
}

func (e *Entry) validateSignatureList() error {
	minCount, maxCount := 1, 1
	if e.Kind.IsDerived() || e.Kind == KindTrackKeys {
		minCount, maxCount = 0, 0
	} else if e.Kind != KindGenesis && e.Grant == RootGrant {
		maxCount = MaxRootKeys
	}
	if count := len(e.Signatures); count < minCount || count > maxCount {
		return newMalformedError("%s entry under grant %d has %d signatures, expected %d to %d",
			e.Kind, e.Grant, count, minCount, maxCount)
	}
	if !isStrictlyAscending(e.Signatures, compareSignatures) {
		return newMalformedError("signatures are not in strictly ascending order of public key")
	}
	return nil
}

func (e *Event) validate(index int) error {
	switch {
	case len(e.Type) > MaxTypeBytes:
		return Errorf(CodeEntryTooLarge, "type of event %d has %d bytes, the limit is %d", index, len(e.Type), MaxTypeBytes)
	case !utf8.ValidString(e.Type):
		return newMalformedError("type of event %d is not valid UTF-8", index)
	case e.IsStub():
		return nil
	case len(e.Key) == 0:
		return newMalformedError("key of event %d is empty", index)
	case len(e.Key) > MaxKeyBytes:
		return Errorf(CodeEntryTooLarge, "key of event %d has %d bytes, the limit is %d", index, len(e.Key), MaxKeyBytes)
	}
	return nil
}

// validateText checks that value is UTF-8 of 1 to maxBytes bytes.
func validateText(field, value string, maxBytes int) error {
	if len(value) == 0 || len(value) > maxBytes || !utf8.ValidString(value) {
		return newMalformedError("%s %.80q is not 1 to %d bytes of UTF-8", field, value, maxBytes)
	}
	return nil
}

func validateCount(field string, count, minCount, maxCount int) error {
	if count < minCount || count > maxCount {
		return newMalformedError("%s count is %d, expected %d to %d", field, count, minCount, maxCount)
	}
	return nil
}

func isStrictlyAscending[T any](list []T, compare func(a, b T) int) bool {
	for i := 1; i < len(list); i++ {
		if compare(list[i-1], list[i]) >= 0 {
			return false
		}
	}
	return true
}

func newMalformedError(format string, arguments ...any) error {
	return Errorf(CodeMalformedEntry, format, arguments...)
}

func newEntrySizeError(size int) error {
	return Errorf(CodeEntryTooLarge, "entry has %d bytes, the limit is %d: split it or shorten its payloads", size, MaxEntryBytes)
}
