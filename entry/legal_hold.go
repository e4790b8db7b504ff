package entry

import "github.com/ridgeway-exchange/chainlog/internal/codec"

// The kinds of entry that place and release a legal hold.
const (
	KindLegalHold   Kind = 17
	KindReleaseHold Kind = 18
)

// MaxHeldKeys limits the key hashes of one legal_hold entry.
const MaxHeldKeys = 16384

// HoldID identifies a legal hold. It is the same in every shard.
type HoldID = Hash

// LegalHold makes every tombstone with a target of one of KeyHashes invalid, until its release.
// A further entry with the same ID adds key hashes.
type LegalHold struct {
	ID   HoldID `json:"id"`
	Case string `json:"case"`
	// KeyHashes starts with that of the key in ID. It is empty only in the state of a port that
	// inherited the hold, where the hold covers every key.
	KeyHashes []KeyHash `json:"key_hashes"`
}

// ReleaseHold ends a legal hold.
type ReleaseHold struct {
	ID HoldID `json:"id"`
}

// ComputeHoldID returns the ID of the hold on canonicalKey for caseName.
func ComputeHoldID(caseName, canonicalKey string) HoldID {
	return codec.HashTagged(tagHold, append(codec.AppendBytes(nil, caseName), canonicalKey...))
}

// AppendEncoding appends the fields of a legal_hold entry.
func (h *LegalHold) AppendEncoding(buffer []byte) []byte { return h.appendEncoding(buffer) }

func (h *LegalHold) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, h.ID[:]...), h.Case)
	return codec.AppendList(buffer, h.KeyHashes, func(buffer []byte, keyHash KeyHash) []byte { return append(buffer, keyHash[:]...) })
}

// ReadLegalHold reads the result of AppendEncoding, with up to maxKeyCount key hashes.
func ReadLegalHold(reader *codec.Reader, maxKeyCount int) *LegalHold {
	hold := &LegalHold{ID: readHash(reader), Case: reader.ReadString()}
	hold.KeyHashes = codec.ReadList(reader, maxKeyCount, func(reader *codec.Reader) (keyHash KeyHash) {
		reader.ReadInto(keyHash[:])
		return keyHash
	})
	if err := ValidateCase(hold.Case); err != nil {
		reader.Fail("%v", err)
	}
	return hold
}

// ValidateCase checks the case of a legal hold.
func ValidateCase(caseName string) error { return validateText("case", caseName, MaxTextBytes) }

func (h *LegalHold) validate() error {
	if err := ValidateCase(h.Case); err != nil {
		return err
	}
	return validateCount("held key", len(h.KeyHashes), 1, MaxHeldKeys)
}

func (r *ReleaseHold) appendEncoding(buffer []byte) []byte { return append(buffer, r.ID[:]...) }

func (*ReleaseHold) validate() error { return nil }
