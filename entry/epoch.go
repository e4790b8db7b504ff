package entry

import (
	"cmp"
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// KindEpoch is the kind of an entry that records a recovery.
const KindEpoch Kind = 14

const (
	// MaxEpochNumber keeps an epoch's number exact as a JSON number.
	MaxEpochNumber = 1<<53 - 1
	// maxLostNodes is the count of all node numbers.
	maxLostNodes = 1 << 16
)

// Epoch records a recovery that may have abandoned records. Of two histories of a shard, the one whose
// last epoch has the higher Number is current. Replicas derive the entry, and the majority that signs
// a head after it vouches for it.
type Epoch struct {
	// Number is above that of each earlier epoch. A history without an epoch has the number 0.
	Number uint64 `json:"number"`
	// BaseSize and BaseRoot are the size and Merkle root of the records that the recovery kept.
	BaseSize uint64 `json:"base_size"`
	BaseRoot Hash   `json:"base_root"`
	// LostNodes are the ascending numbers of the nodes whose records the operator gave up.
	LostNodes []uint16 `json:"lost_nodes"`
}

// AppendEncoding appends the canonical encoding of the fields to buffer.
func (e *Epoch) AppendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, e.Number), e.BaseSize)
	return codec.AppendList(append(buffer, e.BaseRoot[:]...), e.LostNodes, binary.BigEndian.AppendUint16)
}

func (e *Epoch) appendEncoding(buffer []byte) []byte { return e.AppendEncoding(buffer) }

// DecodeEpoch decodes and validates the result of Epoch.AppendEncoding.
func DecodeEpoch(data []byte) (Epoch, error) {
	reader := codec.NewReader(data)
	epoch := readEpoch(&reader)
	if err := reader.Finish(); err != nil {
		return Epoch{}, newDecodeError(err)
	}
	return *epoch, epoch.validate()
}

func readEpoch(reader *codec.Reader) *Epoch {
	return &Epoch{
		Number: reader.ReadUvarint(), BaseSize: reader.ReadUvarint(), BaseRoot: readHash(reader),
		LostNodes: append([]uint16{}, codec.ReadList(reader, maxLostNodes, (*codec.Reader).ReadUint16)...),
	}
}

func (e *Epoch) validate() error {
	if e.Number == 0 || e.Number > MaxEpochNumber {
		return newMalformedError("epoch number is %d, expected 1 to %d", e.Number, uint64(MaxEpochNumber))
	}
	if !isStrictlyAscending(e.LostNodes, cmp.Compare[uint16]) {
		return newMalformedError("lost nodes are not in strictly ascending order")
	}
	return nil
}
