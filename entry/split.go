package entry

import (
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Split orders a port's opening against its country's shard. The port's history is that shard's
// up to this entry, followed by the port's own.
type Split struct {
	Port ShardName `json:"port"`
	// PortID is the shard ID of Port.
	PortID Hash `json:"port_id"`
}

func (s *Split) appendEncoding(buffer []byte) []byte {
	return append(codec.AppendBytes(buffer, s.Port), s.PortID[:]...)
}

func readSplit(reader *codec.Reader) *Split {
	return &Split{Port: ShardName(reader.ReadString()), PortID: readHash(reader)}
}

func (s *Split) validate() error {
	if !s.Port.IsValid() || !s.Port.IsPort() {
		return newMalformedError("split names %.80q, expected the canonical name of a port", s.Port)
	}
	return nil
}
