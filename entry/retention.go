package entry

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// The kinds of entry that set a retention policy and record its progress.
const (
	KindRetention Kind = 19
	KindCutoff    Kind = 20
)

// RetentionPeriod is the age in seconds at which events are erased. 0 means never.
type RetentionPeriod uint64

const (
	secondsPerDay = 24 * 60 * 60
	// MaxRetentionPeriod is over 1,000 years.
	MaxRetentionPeriod RetentionPeriod = 1 << 35
)

var periodPattern = regexp.MustCompile(`^([1-9][0-9]{0,10})([smhdy])$`)

// computePeriod returns count units. Years include as many leap days as that many calendar years can have.
func computePeriod(count uint64, unit string) RetentionPeriod {
	if unit == "y" {
		return RetentionPeriod((365*count + (count+3)/4) * secondsPerDay)
	}
	return RetentionPeriod(count * map[string]uint64{"s": 1, "m": 60, "h": 60 * 60, "d": secondsPerDay}[unit])
}

// ParseRetentionPeriod parses "never", or a positive integer followed by s, m, h, d or y.
func ParseRetentionPeriod(text string) (RetentionPeriod, error) {
	if text == "never" {
		return 0, nil
	}
	if match := periodPattern.FindStringSubmatch(text); match != nil {
		count, _ := strconv.ParseUint(match[1], 10, 64) // The pattern admits no overflow.
		if period := computePeriod(count, match[2]); period <= MaxRetentionPeriod {
			return period, nil
		}
	}
	return 0, Errorf(CodeInvalidArgument, "retention period %.80q is neither \"never\" nor a positive integer with the unit s, m (minutes), h, d or y, of at most 1000y", text)
}

// String returns the form that ParseRetentionPeriod reads, in the largest exact unit.
func (p RetentionPeriod) String() string {
	if p == 0 {
		return "never"
	}
	if yearCount := uint64(p) * 4 / (1461 * secondsPerDay); computePeriod(yearCount, "y") == p {
		return fmt.Sprintf("%dy", yearCount)
	}
	for _, unit := range []string{"d", "h", "m"} {
		if unitPeriod := computePeriod(1, unit); p%unitPeriod == 0 {
			return fmt.Sprintf("%d%s", p/unitPeriod, unit)
		}
	}
	return fmt.Sprintf("%ds", uint64(p))
}

// GetMicroseconds returns the period in the unit of timestamps.
func (p RetentionPeriod) GetMicroseconds() int64 { return int64(p) * 1e6 }

// Retention replaces a shard's retention policy.
type Retention struct {
	EraseAfter RetentionPeriod `json:"erase_after_seconds"`
	// SignerTime is the signer's clock. The retention clock restarts from it, or from the entry's timestamp if that is lower.
	SignerTime int64 `json:"signer_time"`
}

func (r *Retention) appendEncoding(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(r.EraseAfter)), uint64(r.SignerTime))
}

func readRetention(reader *codec.Reader) *Retention {
	return &Retention{EraseAfter: RetentionPeriod(reader.ReadUvarint()), SignerTime: reader.ReadInt64()}
}

func (r *Retention) validate() error {
	if r.EraseAfter > MaxRetentionPeriod || r.SignerTime < 0 {
		return newMalformedError("retention has period %d and signer time %d: expected 0 to %d, and no negative time", uint64(r.EraseAfter), r.SignerTime, uint64(MaxRetentionPeriod))
	}
	return nil
}

// Cutoff advances the retention clock, and with it the position up to which retention tombstones may erase. A leader derives it.
type Cutoff struct {
	// PreviousPosition is that of the shard's latest retention entry, cutoff or retention tombstone.
	PreviousPosition uint64 `json:"previous_position"`
	// Clock is the new retention clock, unless the entry's timestamp is lower.
	Clock int64 `json:"clock"`
	// Position is the last one that is older than the policy allows. Without Proof it must be unchanged.
	Position uint64 `json:"position"`
	// SweptPosition and CheckedPosition are the leader's progress: each event up to the first is erased,
	// unless a legal hold covered it at or after the second.
	SweptPosition   uint64    `json:"swept_position"`
	CheckedPosition uint64    `json:"checked_position"`
	Proof           *AgeProof `json:"-"`
}

// AgeProof proves the timestamp of a record by the inputs of its chain hash.
type AgeProof struct {
	PreviousChainHash Hash
	Timestamp         int64
	Digest            Hash
	Signatures        []Signature
	// Path leads from the record to the root of its subtree in the Merkle frontier.
	Path []Hash
}

func (c *Cutoff) appendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, c.PreviousPosition), uint64(c.Clock))
	for _, position := range []uint64{c.Position, c.SweptPosition, c.CheckedPosition} {
		buffer = binary.AppendUvarint(buffer, position)
	}
	if buffer = codec.AppendBool(buffer, c.Proof != nil); c.Proof == nil {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint64(append(buffer, c.Proof.PreviousChainHash[:]...), uint64(c.Proof.Timestamp))
	buffer = appendSignatures(append(buffer, c.Proof.Digest[:]...), c.Proof.Signatures)
	return codec.AppendList(buffer, c.Proof.Path, func(buffer []byte, hash Hash) []byte { return append(buffer, hash[:]...) })
}

func readCutoff(reader *codec.Reader) *Cutoff {
	cutoff := &Cutoff{
		PreviousPosition: reader.ReadUvarint(), Clock: reader.ReadInt64(),
		Position: reader.ReadUvarint(), SweptPosition: reader.ReadUvarint(), CheckedPosition: reader.ReadUvarint(),
	}
	if reader.ReadBool() {
		cutoff.Proof = &AgeProof{
			PreviousChainHash: readHash(reader), Timestamp: reader.ReadInt64(), Digest: readHash(reader),
			Signatures: codec.ReadList(reader, MaxRootKeys, readSignature), Path: codec.ReadList(reader, maxPathLength, readHash),
		}
	}
	return cutoff
}

func readSignature(reader *codec.Reader) (signature Signature) {
	reader.ReadInto(signature.PublicKey[:])
	reader.ReadInto(signature.Value[:])
	return signature
}

func (c *Cutoff) validate() error {
	if c.Clock < 0 || c.SweptPosition > c.Position {
		return newMalformedError("cutoff has clock %d and swept position %d: expected no negative clock, and at most position %d", c.Clock, c.SweptPosition, c.Position)
	}
	return nil
}

// IsRetentionTombstone reports whether e is a tombstone that a leader derived from the retention policy.
func (e *Entry) IsRetentionTombstone() bool {
	return e.Kind == KindTombstone && e.Tombstone != nil && e.Tombstone.PreviousPosition != 0
}
