package entry

import (
	"encoding/hex"
	"regexp"
	"strings"
)

// Hash is a SHA-256 hash. Its text form is lowercase hex.
type Hash [32]byte

// KeyHash identifies an event key within one shard. It survives erasure.
type KeyHash [16]byte

// PublicKey is an Ed25519 public key.
type PublicKey [32]byte

// String returns h in hex.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// String returns h in hex.
func (h KeyHash) String() string { return hex.EncodeToString(h[:]) }

// String returns k in hex.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// MarshalText implements encoding.TextMarshaler.
func (h KeyHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text, "hash") }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *KeyHash) UnmarshalText(text []byte) error { return decodeHex(h[:], text, "key hash") }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text, "public key") }

// ParseHash parses a hash in hex.
func ParseHash(text string) (Hash, error) {
	var hash Hash
	err := hash.UnmarshalText([]byte(text))
	return hash, err
}

// ParsePublicKey parses a public key in hex.
func ParsePublicKey(text string) (PublicKey, error) {
	var key PublicKey
	err := key.UnmarshalText([]byte(text))
	return key, err
}

func decodeHex(destination, text []byte, description string) error {
	if len(text) == 2*len(destination) {
		if _, err := hex.Decode(destination, text); err == nil {
			return nil
		}
	}
	return Errorf(CodeInvalidArgument, "%s %.80q is not %d hex digits", description, text, 2*len(destination))
}

// ShardName is a shard's canonical name: a country ("nl"), one of its ports ("nl/rtm"), or its
// registry ("nl/_registry").
type ShardName string

const registrySuffix = "/_registry"

var (
	shardNamePattern = regexp.MustCompile(`^[a-z]{2}(/([a-z0-9][a-z0-9-]{0,31}|_registry))?$`)
	locodePattern    = regexp.MustCompile(`^[a-z]{2}[a-z0-9]{3}$`)
)

// ParseShardName returns the canonical form of text. It ignores case and accepts a UN/LOCODE, so
// "NLRTM", "NL/RTM" and "nl/rtm" name one shard.
func ParseShardName(text string) (ShardName, error) {
	name := strings.ToLower(text)
	if locodePattern.MatchString(name) {
		name = name[:2] + "/" + name[2:]
	}
	if !ShardName(name).IsValid() {
		return "", Errorf(CodeInvalidArgument,
			"shard name %.80q is not valid: use a country (nl), a port (nl/rtm) or a UN/LOCODE (NLRTM)", text)
	}
	return ShardName(name), nil
}

// GetRegistryName returns the name of a country's registry shard.
func GetRegistryName(country string) ShardName { return ShardName(country + registrySuffix) }

// IsValid reports whether n is a canonical shard name.
func (n ShardName) IsValid() bool { return shardNamePattern.MatchString(string(n)) }

// GetCountry returns the two-letter country code.
func (n ShardName) GetCountry() string {
	country, _, _ := strings.Cut(string(n), "/")
	return country
}

// IsRegistry reports whether n names a country's registry.
func (n ShardName) IsRegistry() bool { return strings.HasSuffix(string(n), registrySuffix) }

// IsPort reports whether n names a port: neither a country's shard nor its registry.
func (n ShardName) IsPort() bool { return string(n) != n.GetCountry() && !n.IsRegistry() }
