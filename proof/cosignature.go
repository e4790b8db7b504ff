package proof

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// cosignatureBytes is the size of a C2SP cosignature/v1 value: a timestamp and a signature.
const cosignatureBytes = 8 + 64

func encodeCosignedMessage(head Head, unixSeconds uint64) []byte {
	return fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", unixSeconds, head.EncodeBody())
}

// CosignHead returns the C2SP cosignature/v1 of head by the witness with name and signer.
func CosignHead(head Head, name string, signer *entry.Signer, unixSeconds uint64) Signature {
	signature, _ := TryCosignHead(head, name, signer, unixSeconds)
	return signature
}

// TryCosignHead is CosignHead that reports the failure of an external key, after which the cosignature is invalid.
func TryCosignHead(head Head, name string, signer *entry.Signer, unixSeconds uint64) (Signature, error) {
	value, err := signer.TrySign(encodeCosignedMessage(head, unixSeconds))
	return Signature{
		Name:  name,
		KeyID: computeKeyID(name, algorithmCosignature, signer.GetPublicKey()),
		Value: append(binary.BigEndian.AppendUint64(nil, unixSeconds), value[:]...),
	}, err
}

// FindCosignature returns the time, in Unix seconds, of the head's valid cosignature by witness.
func (h *Head) FindCosignature(witness entry.Witness) (unixSeconds uint64, found bool) {
	keyID := computeKeyID(witness.Name, algorithmCosignature, witness.PublicKey)
	for _, signature := range h.Signatures {
		if signature.KeyID != keyID || signature.Name != witness.Name || len(signature.Value) != cosignatureBytes {
			continue
		}
		unixSeconds = binary.BigEndian.Uint64(signature.Value)
		if witness.PublicKey.Verify(encodeCosignedMessage(*h, unixSeconds), [64]byte(signature.Value[8:])) {
			return unixSeconds, true
		}
	}
	return 0, false
}

// WitnessPolicy requires cosignatures from MinCount of Witnesses. The zero value requires none.
type WitnessPolicy struct {
	Witnesses []entry.Witness
	MinCount  int
	// MinUnixSeconds is the time of the oldest cosignature that counts.
	MinUnixSeconds uint64
}

// VerifyCosignatures returns the names of the policy's witnesses that cosigned head, counting each
// key once. It returns CodeMissingCosignatures if they are too few.
func VerifyCosignatures(head Head, policy WitnessPolicy) ([]string, error) {
	var names []string
	var keys []entry.PublicKey
	for _, witness := range policy.Witnesses {
		if unixSeconds, found := head.FindCosignature(witness); found && unixSeconds >= policy.MinUnixSeconds && !slices.Contains(keys, witness.PublicKey) {
			names, keys = append(names, witness.Name), append(keys, witness.PublicKey)
		}
	}
	if len(names) < policy.MinCount {
		return nil, entry.Errorf(entry.CodeMissingCosignatures, "head of size %d has valid cosignatures from %d of %d witnesses, and needs %d",
			head.Size, len(names), len(policy.Witnesses), policy.MinCount)
	}
	return names, nil
}

// FormatWitnessKey returns the witness's C2SP verifier key: "NAME+KEY_ID+KEY".
func FormatWitnessKey(witness entry.Witness) string {
	return formatKey(witness.Name, algorithmCosignature, witness.PublicKey)
}

// ParseWitnessKey is the inverse of FormatWitnessKey. The result has no URL.
func ParseWitnessKey(text string) (entry.Witness, error) {
	if parts := strings.SplitN(text, "+", 3); len(parts) == 3 {
		if key := decodeBase64(parts[2]); len(key) == 1+len(entry.PublicKey{}) {
			witness := entry.Witness{Name: parts[0], PublicKey: entry.PublicKey(key[1:])}
			if FormatWitnessKey(witness) == text && witness.PublicKey.IsValid() {
				return witness, nil
			}
		}
	}
	return entry.Witness{}, entry.Errorf(entry.CodeInvalidArgument,
		"witness key %.200q is not an Ed25519 cosignature/v1 verifier key of the form NAME+KEY_ID+KEY", text)
}
