// Package viewsource connects a view to one shard: in a cluster, or in memory for tests.
//
// A Source authenticates what signed heads and hashes can authenticate. Whether a
// key history or a snapshot is acceptable is the view's decision, so those calls
// take a check, and move to the next copy when it fails.
package viewsource

import (
	"context"
	"iter"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Source is one shard. It is safe for concurrent use.
type Source interface {
	// GetShardID returns the shard's ID.
	GetShardID() entry.Hash
	// MayHaveUnlistedSpellings is client.Client.MayHaveUnlistedSpellings.
	MayHaveUnlistedSpellings() bool
	// GetHeadPosition returns the size of a current signed head.
	GetHeadPosition(ctx context.Context) (uint64, error)
	// GetConfirmedHeadPosition is GetHeadPosition that fails with CodeNoQuorum unless a majority confirms the head.
	GetConfirmedHeadPosition(ctx context.Context) (uint64, error)
	// OpenStream starts to verify the log.
	OpenStream(ctx context.Context, options StreamOptions) (Stream, error)
	// IsBehind is client.Consumer.IsBehind of the latest stream, or false without one. It does not block.
	IsBehind() bool
	// GetRecords returns the records at positions, each proved into a signed head.
	GetRecords(ctx context.Context, positions []uint64) ([]entry.Record, error)
	// GetChainHash returns the chain hash at position, proved into a signed head.
	GetChainHash(ctx context.Context, position uint64) (entry.Hash, error)
	// GetTombstone returns the tombstone at position. If a current head has none
	// there, the error has CodeInvalidStub.
	GetTombstone(ctx context.Context, position uint64) (*entry.Tombstone, error)
	// ReadHistory calls consume with one replica's history of a key, from one
	// position to another, inclusive, and with further ones until consume succeeds.
	ReadHistory(ctx context.Context, keyHash entry.KeyHash, from, to uint64, consume func(History) error) error
	// ReadHistories is one attempt of ReadHistory for the records of up to proof.MaxSelectorKeys distinct keys.
	ReadHistories(ctx context.Context, keyHashes []entry.KeyHash, from, to uint64, consume func(History) error) error
	// FindKeyRecords yields, in order and up to position to, the accepted entries with an event of one
	// of keys, and the tombstones that name one. Each is proved, and a majority confirms that none is
	// omitted. keys has 1 to proof.MaxSelectorKeys elements. An error ends the sequence.
	FindKeyRecords(ctx context.Context, keys [][]byte, to uint64) iter.Seq2[*client.Record, error]

	// FindRecords returns the entries of a kind other than events from one position to
	// another, inclusive. Their signatures are valid; their authority is not checked.
	FindRecords(ctx context.Context, kind entry.Kind, from, to uint64) ([]client.Record, error)
	// FindPositions returns the ascending positions of the accepted entries of a kind other than events,
	// from one position to another, inclusive. A majority confirms that none is omitted.
	FindPositions(ctx context.Context, kind entry.Kind, from, to uint64) ([]uint64, error)
	// GetManifest returns the manifest that has the given hash.
	GetManifest(ctx context.Context, hash entry.Hash) (*snapshot.Manifest, error)
	// EnsureCheckpoint returns the position of a checkpoint after afterPosition, and has one appended if there is none.
	EnsureCheckpoint(ctx context.Context, afterPosition uint64) (uint64, error)
	// AwaitSnapshot tells the attesters, for the next moments, that the caller waits for a successor of a
	// manifest at or after minCheckpoint.
	AwaitSnapshot(ctx context.Context, baseManifestHash entry.Hash, minCheckpoint uint64) (UploadProgress, error)
	// OpenDownload prepares to fetch the chunks of a manifest.
	OpenDownload(manifestHash entry.Hash) Download
	// GetPublicKey returns the key with which the view reads and attests.
	GetPublicKey() entry.PublicKey
	// DeriveSecret returns a secret for one purpose, which only the holder of that key can compute.
	DeriveSecret(purpose string) []byte
	// ListOwnGrants returns that key's live grants, as a replica reports them.
	ListOwnGrants(ctx context.Context) ([]entry.Grant, error)
	// OpenUpload starts to upload a snapshot of which only the header is known: the manifest without its chunks.
	OpenUpload(ctx context.Context, header *snapshot.Manifest) (Upload, error)
	// PublishSnapshot uploads what the replicas lack of a snapshot, and attests it under grant once a majority stores it.
	PublishSnapshot(ctx context.Context, grant uint64, manifest *snapshot.Manifest, encodeChunks ChunkEncoder) error
}

// UploadProgress is one replica's unverified account of the uploads that a view waits for.
type UploadProgress struct {
	// ChunkCount changes while the attesters upload.
	ChunkCount uint64
	// StoredChunks are the latest chunks of the awaited checkpoint.
	StoredChunks []snapshot.ChunkReference
}

// StreamOptions selects where a Stream starts.
type StreamOptions struct {
	// Checkpoint is the position of the checkpoint after which the stream starts,
	// or 0 to start with the genesis.
	Checkpoint uint64
	// StateHash is the hash that the checkpoint must hold.
	StateHash entry.Hash
	// Start, if not nil, replaces both: it is a state that the view has verified itself.
	Start *verifier.Verifier
}

// Stream yields a shard's verified records in order. Each stub in them is covered
// by the tombstone that it cites, whose own verdict comes later in the stream. If
// that is a rejection, later streams of the Source accept no stub that cites it.
type Stream interface {
	// ReadRecords waits for the next records, which are valid until the next call.
	// It retries failed sources itself, so an error is final.
	ReadRecords(ctx context.Context) ([]client.Record, error)
	// InspectVerifier calls inspect with the verifier after at least the records
	// returned so far. It is safe for concurrent use.
	InspectVerifier(inspect func(*verifier.Verifier))
	// Close ends the stream.
	Close()
}

// History yields, in order of position, the entries that a replica claims to hold
// events of a key, and the tombstones that name it. Key hashes and commitments
// match the bodies; nothing else is verified. Each iteration reads it anew.
type History = iter.Seq2[*client.Record, error]

// Download fetches the chunks of one manifest. It is safe for concurrent use.
type Download interface {
	// FetchChunk returns the first copy of a chunk that check accepts. The calls of
	// check do not overlap, and none follows the one that accepts.
	FetchChunk(ctx context.Context, hash entry.Hash, check func(chunk []byte) error) ([]byte, error)
}

// Upload stores chunks before their manifest, so that an attester reads each page once. It is safe for concurrent use.
type Upload interface {
	// StageChunk returns once a majority of the replicas has the chunk, with the most bytes that
	// one of them needed. It does not keep data, and sends each replica at most bytesPerSecond unless that is 0.
	StageChunk(ctx context.Context, reference snapshot.ChunkReference, data []byte, bytesPerSecond int64) (sentBytes int, err error)
	// GetAwaitedCheckpoint returns the minCheckpoint of a recent Source.AwaitSnapshot, as of the last chunks, or 0.
	GetAwaitedCheckpoint() uint64
}

// ChunkEncoder yields the encoded chunks that have the given hashes. It is safe for concurrent use.
type ChunkEncoder func(hashes map[entry.Hash]bool) iter.Seq2[[]byte, error]

// DecodeManifest decodes a manifest that must have the given hash.
func DecodeManifest(data []byte, hash entry.Hash) (*snapshot.Manifest, error) {
	if actual := snapshot.HashManifest(data); actual != hash {
		return nil, entry.Errorf(entry.CodeInvalidSnapshot, "a copy of manifest %s has hash %s", hash, actual)
	}
	return snapshot.DecodeManifest(data)
}

// NewAttestation returns the unsigned attest entry for manifest.
func NewAttestation(manifest *snapshot.Manifest) entry.Entry {
	return entry.Entry{Kind: entry.KindAttest, Attest: &entry.Attest{
		Checkpoint: manifest.Checkpoint, ViewName: manifest.ViewName, ViewVersion: manifest.ViewVersion,
		ManifestHash: snapshot.HashManifest(manifest.Encode()),
	}}
}
