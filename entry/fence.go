package entry

import (
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

const changeFenceReplicaSets = 16

// FenceReplicaSets orders a recovery of Shard against the end of its move, which is planned from what the
// replicas did before that recovery. It is valid only if the shard's last fence is at or before
// ObservedPosition, and then becomes that fence. An epoch of the registry is a fence of the registry.
type FenceReplicaSets struct {
	Shard            ShardName
	ObservedPosition uint64
}

func (c FenceReplicaSets) appendEncoding(buffer []byte) []byte {
	return binary.AppendUvarint(codec.AppendBytes(append(buffer, changeFenceReplicaSets), c.Shard), c.ObservedPosition)
}

func (c FenceReplicaSets) validate() error { return validateShardName(c.Shard) }
