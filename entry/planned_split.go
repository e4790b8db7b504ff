package entry

import "github.com/ridgeway-exchange/chainlog/internal/codec"

const changePlanSplit = 15

// PlanSplit gives the replicas of Port the signed split that they submit to the country's shard. In the
// entry that creates the port, it makes the opening independent of the command that started it.
type PlanSplit struct {
	Port  ShardName
	Entry []byte
}

func (c PlanSplit) appendEncoding(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(buffer, changePlanSplit), c.Port), c.Entry)
}

func (c PlanSplit) validate() error { return validateShardName(c.Port) }

// IsUnsequencedSplit reports whether e is a split that uses no stream, so that no other entry of its grant can
// invalidate it. A shard accepts only one split for each port, which makes a repeat harmless.
func (e *Entry) IsUnsequencedSplit() bool { return e.Kind == KindSplit && e.Sequence == 0 }
