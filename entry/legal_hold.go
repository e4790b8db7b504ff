package entry

import (
	"bytes"
	"cmp"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// The kinds of entry that place and release a legal hold.
const (
	KindLegalHold    Kind = 18
	KindLegalRelease Kind = 19
)

// MaxLegalHoldKeys limits LegalHold.KeyHashes in one entry.
const MaxLegalHoldKeys = 1 << 14

// LegalHold makes each tombstone with a target of one of KeyHashes invalid, until a LegalRelease of its Case.
// A further entry of that case adds key hashes.
type LegalHold struct {
	// Case identifies the hold in every shard of a country. It is permanent.
	Case string `json:"case"`
	// KeyHashes are in strictly ascending order.
	KeyHashes []KeyHash `json:"key_hashes"`
	// IsComplete is false while the hold may lack keys. It then makes every tombstone invalid.
	IsComplete bool `json:"is_complete"`
}

// LegalRelease ends the LegalHold of Case.
type LegalRelease struct {
	Case string `json:"case"`
}

// Compare orders key hashes by their bytes.
func (h KeyHash) Compare(other KeyHash) int { return bytes.Compare(h[:], other[:]) }

// AppendEncoding appends the fields of a legal_hold entry.
func (h *LegalHold) AppendEncoding(buffer []byte) []byte { return h.appendEncoding(buffer) }

func (h *LegalHold) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendBytes(buffer, h.Case), h.KeyHashes, func(buffer []byte, keyHash KeyHash) []byte { return append(buffer, keyHash[:]...) })
	return codec.AppendBool(buffer, h.IsComplete)
}

// ReadLegalHold reads and validates the result of AppendEncoding, with up to maxKeyCount key hashes.
func ReadLegalHold(reader *codec.Reader, maxKeyCount int) *LegalHold {
	readKeyHash := func(reader *codec.Reader) (keyHash KeyHash) {
		reader.ReadInto(keyHash[:])
		return keyHash
	}
	hold := &LegalHold{Case: reader.ReadString(), KeyHashes: append([]KeyHash{}, codec.ReadList(reader, maxKeyCount, readKeyHash)...), IsComplete: reader.ReadBool()}
	if err := hold.validateContent(); err != nil {
		reader.Fail("%s", AsError(err).Message)
	}
	return hold
}

func (h *LegalHold) validateContent() error {
	if !isStrictlyAscending(h.KeyHashes, KeyHash.Compare) {
		return newMalformedError("the key hashes of a legal hold are not in strictly ascending order")
	}
	return validateText("case", h.Case, MaxTextBytes)
}

func (h *LegalHold) validate() error {
	return cmp.Or(h.validateContent(), validateCount("legal hold key hash", len(h.KeyHashes), 0, MaxLegalHoldKeys))
}

func (r *LegalRelease) appendEncoding(buffer []byte) []byte { return codec.AppendBytes(buffer, r.Case) }

func (r *LegalRelease) validate() error { return validateText("case", r.Case, MaxTextBytes) }
