package entry

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/batchhash"
)

// Domain separation tags. They have 4 bytes so that a chain hash takes 3 SHA-256 blocks, not 4.
const (
	tagBody      = "CL1B"
	tagChain     = "CL1C"
	tagDigest    = "CL1D"
	tagGenesis   = "CL1G"
	tagKey       = "CL1K"
	tagMalformed = "CL1M"
	tagHold      = "CL1H"
	tagState     = "CL1S"
)

// ComputeShardID returns the ID of the shard that starts with the encoded genesis entry.
func ComputeShardID(genesis []byte) Hash { return codec.HashTagged(tagGenesis, genesis) }

// ComputeMalformedDigest returns the digest of bytes that do not decode.
func ComputeMalformedDigest(data []byte) Hash { return codec.HashTagged(tagMalformed, data) }

// ComputeStateHash returns the hash that a checkpoint holds of an encoded verifier state.
func ComputeStateHash(state []byte) Hash { return codec.HashTagged(tagState, state) }

// HashKey returns the key hash of an event key in a shard.
func HashKey(shardID Hash, key []byte) KeyHash {
	sum := sha256.Sum256(appendKeyInput(make([]byte, 0, 192), shardID, key))
	return KeyHash(sum[:16])
}

func appendKeyInput(buffer []byte, shardID Hash, key []byte) []byte {
	return append(append(append(buffer, tagKey...), shardID[:]...), key...)
}

// appendCommitmentPrefix appends the part of a commitment's input that precedes the payload.
func appendCommitmentPrefix(buffer []byte, salt [16]byte, key []byte) []byte {
	return codec.AppendBytes(append(append(buffer, tagBody...), salt[:]...), key)
}

// ComputeCommitment returns the commitment to an event's body.
func ComputeCommitment(salt [16]byte, key, payload []byte) (sum Hash) {
	hasher := sha256.New()
	hasher.Write(appendCommitmentPrefix(make([]byte, 0, 192), salt, key))
	hasher.Write(payload)
	hasher.Sum(sum[:0])
	return sum
}

// DeriveHashes sets KeyHash and Commitment from the body. It leaves a stub unchanged.
func (e *Event) DeriveHashes(shardID Hash) {
	if !e.IsStub() {
		e.KeyHash = HashKey(shardID, e.Key)
		e.Commitment = ComputeCommitment(e.Salt, e.Key, e.Payload)
	}
}

// ComputeDigest returns the hash that the entry's signers sign, which erasure does not change. It
// calls DeriveHashes on every event, so it modifies e. A genesis ignores shardID, which is derived
// from it, and so does a revoke_key entry.
func (e *Entry) ComputeDigest(shardID Hash) Hash {
	for i := range e.Events {
		e.Events[i].DeriveHashes(shardID)
	}
	return sha256.Sum256(e.appendDigestInput(make([]byte, 0, 256), shardID))
}

// ComputeDigests sets *digests[i] to entries[i].ComputeDigest(shardID). It hashes in vector lanes
// where the processor has them.
func ComputeDigests(shardID Hash, entries []*Entry, digests []*Hash) {
	batch, buffer := batchhash.Acquire(), make([]byte, 0, 256)
	defer batch.Release()
	// Messages of similar length are adjacent, so that lanes finish together.
	visitBodies(entries, func(event *Event) {
		batch.AddMessage(event.Commitment[:], appendCommitmentPrefix(buffer, event.Salt, event.Key), event.Payload)
	})
	visitBodies(entries, func(event *Event) {
		batch.AddMessage(event.KeyHash[:], appendKeyInput(buffer, shardID, event.Key), nil)
	})
	batch.Flush()
	for i, e := range entries {
		batch.AddMessage(digests[i][:], e.appendDigestInput(buffer, shardID), nil)
	}
	batch.Flush()
}

// visitBodies calls visit with each event that is not a stub.
func visitBodies(entries []*Entry, visit func(*Event)) {
	for _, e := range entries {
		for i := range e.Events {
			if event := &e.Events[i]; !event.IsStub() {
				visit(event)
			}
		}
	}
}

// appendDigestInput requires the events' key hashes and commitments.
func (e *Entry) appendDigestInput(buffer []byte, shardID Hash) []byte {
	if e.Kind == KindGenesis || e.Kind == KindRevokeKey {
		shardID = Hash{}
	}
	buffer = e.appendHeader(append(append(buffer, tagDigest...), shardID[:]...))
	if fields := e.getFields(); fields != nil {
		return append(buffer, fields.appendEncoding(nil)...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(e.Events)))
	for i := range e.Events {
		event := &e.Events[i]
		buffer = codec.AppendBytes(buffer, event.Type)
		buffer = append(append(buffer, event.KeyHash[:]...), event.Commitment[:]...)
	}
	return buffer
}

// ComputeChainHash returns the chain hash of the entry at position. previous is the chain hash at
// position-1, or the shard ID for the genesis. Bytes that do not decode have no signatures.
func ComputeChainHash(previous Hash, position uint64, timestamp int64, digest Hash, signatures []Signature) Hash {
	buffer := append(make([]byte, 0, 192), tagChain...)
	buffer = append(buffer, previous[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, position)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(timestamp))
	return sha256.Sum256(appendSignatures(append(buffer, digest[:]...), signatures))
}
