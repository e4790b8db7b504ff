package entry

import (
	"encoding/binary"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Checkpoint commits to the verifier state before it. Replicas derive it, nobody signs it, and
// every consumer recomputes it.
type Checkpoint struct {
	// StateHash is ComputeStateHash of the encoded verifier state.
	StateHash Hash `json:"state_hash"`
	// GrantCount and GrantsRoot are the size and root of the RFC 6962 tree over that state's
	// grants, so that one grant can be proved without the whole state.
	GrantCount uint64 `json:"grant_count"`
	GrantsRoot Hash   `json:"grants_root"`
}

func (c *Checkpoint) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, c.StateHash[:]...), c.GrantCount)
	return append(buffer, c.GrantsRoot[:]...)
}

func readCheckpoint(reader *codec.Reader) *Checkpoint {
	return &Checkpoint{StateHash: readHash(reader), GrantCount: reader.ReadUvarint(), GrantsRoot: readHash(reader)}
}

func (*Checkpoint) validate() error { return nil }

// Attest states that the signer computed a view's snapshot at a checkpoint.
type Attest struct {
	// Checkpoint is the position of the checkpoint entry.
	Checkpoint   uint64 `json:"checkpoint"`
	ViewName     string `json:"view_name"`
	ViewVersion  uint32 `json:"view_version"`
	ManifestHash Hash   `json:"manifest_hash"`
}

func (a *Attest) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendBytes(binary.AppendUvarint(buffer, a.Checkpoint), a.ViewName)
	return append(binary.BigEndian.AppendUint32(buffer, a.ViewVersion), a.ManifestHash[:]...)
}

func readAttest(reader *codec.Reader) *Attest {
	return &Attest{
		Checkpoint:   reader.ReadUvarint(),
		ViewName:     reader.ReadString(),
		ViewVersion:  reader.ReadUint32(),
		ManifestHash: readHash(reader),
	}
}

func (a *Attest) validate() error { return validateText("view name", a.ViewName, MaxTextBytes) }

func readHash(reader *codec.Reader) (hash Hash) {
	reader.ReadInto(hash[:])
	return hash
}
