package verifier

import (
	"bytes"
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/authority"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const stateVersion = 1

// EncodeState returns the canonical encoding of the verifier, which has no erasable content.
func (v *Verifier) EncodeState() []byte {
	buffer := append([]byte{stateVersion}, v.shardID[:]...)
	buffer = codec.AppendBytes(buffer, v.name)
	buffer = append(buffer, v.chain.chainHash[:]...)
	buffer = codec.AppendBytes(buffer, v.chain.frontier.AppendEncoding(nil))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(v.timestamp))
	buffer = binary.AppendUvarint(buffer, v.checkpointCount)
	buffer = binary.AppendUvarint(buffer, v.lastCheckpointPosition)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(v.pendingSince))
	buffer = v.authority.AppendEncoding(buffer)
	buffer = codec.AppendList(buffer, v.registryRecords, appendStateRecord)
	return v.appendStateSections(buffer)
}

func appendStateRecord(buffer []byte, record entry.Record) []byte {
	return codec.AppendBytes(binary.AppendUvarint(buffer, record.Position), record.Data)
}

// Restore decodes the result of EncodeState. It checks only the structure: for a state from
// another machine, use RestoreAtCheckpoint.
func Restore(state []byte) (*Verifier, error) {
	v := new(Verifier)
	reader := codec.NewReader(state)
	if version := reader.ReadUint8(); version != stateVersion {
		reader.Fail("version is %d, expected %d", version, stateVersion)
	}
	reader.ReadInto(v.shardID[:])
	v.name = entry.ShardName(reader.ReadString())
	reader.ReadInto(v.chain.chainHash[:])
	var err error
	if v.chain.frontier, err = proof.DecodeFrontier(reader.ReadBytes()); err != nil {
		reader.Fail("%v", err)
	}
	v.timestamp = reader.ReadInt64()
	v.checkpointCount = reader.ReadUvarint()
	v.lastCheckpointPosition = reader.ReadUvarint()
	v.pendingSince = reader.ReadInt64()
	v.authority = authority.ReadState(&reader, v.GetPosition())
	v.registryRecords = codec.ReadList(&reader, codec.NoLimit, v.readRegistryRecord)
	v.readStateSections(&reader)
	if err := reader.Finish(); err != nil {
		return nil, entry.Errorf(entry.CodeInvalidState, "verifier state does not decode: %v", err)
	}
	return v, nil
}

// readRegistryRecord reads the next accepted genesis or configure entry and applies it to
// v.registry.
func (v *Verifier) readRegistryRecord(reader *codec.Reader) entry.Record {
	record := entry.Record{Position: reader.ReadUvarint(), Data: bytes.Clone(reader.ReadBytes())}
	decoded, err := entry.Decode(record.Data)
	problem := entry.AsError(err)
	switch {
	case problem != nil:
	case v.registry == nil && decoded.Kind == entry.KindGenesis && entry.ComputeShardID(record.Data) == v.shardID:
		v.registry, problem = registry.NewState(decoded.Genesis, record.Data)
	case v.registry != nil && decoded.Kind == entry.KindConfigure:
		v.registry, problem = v.registry.ApplyChanges(record.Position, decoded.Configure.Changes)
	default:
		problem = entry.Errorf(entry.CodeInvalidState, "unexpected %s entry", decoded.Kind)
	}
	if problem != nil {
		reader.Fail("registry entry at position %d: %v", record.Position, problem)
	}
	return record
}
