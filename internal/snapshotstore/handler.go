package snapshotstore

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// RegisterHandlers adds the snapshot API to mux.
func (s *Store) RegisterHandlers(mux *http.ServeMux) {
	mux.Handle(apiconnect.NewSnapshotServiceHandler(handler{s}, transport.HandlerOptions))
}

// handler implements apiconnect.SnapshotServiceHandler.
type handler struct{ *Store }

// authorizeCaller refuses a registry, which anyone may read.
func (h handler) authorizeCaller(ctx context.Context, name string, permission entry.Permissions) (*readservice.Shard, error) {
	served, err := h.reads.AuthorizeCaller(ctx, name, permission)
	if err == nil && served.GetName().IsRegistry() {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "shard %s is a registry, which has no snapshots", served.GetName())
	}
	return served, err
}

func (h handler) openAuthorized(ctx context.Context, name string, permission entry.Permissions) (*readservice.Shard, *shardStore, error) {
	served, err := h.authorizeCaller(ctx, name, permission)
	if err != nil {
		return nil, nil, err
	}
	stored, err := h.openShard(served.GetName())
	return served, stored, err
}

func (h handler) checkCallerSpace(ctx context.Context, uploadBytes int) error {
	return h.checkSpace(uploadBytes, func(name entry.ShardName) []uint64 {
		return h.host.ListAttestGrants(name, transport.GetPeer(ctx).PublicKey)
	})
}

func (h handler) PutManifest(ctx context.Context, request *connect.Request[api.PutManifestRequest]) (*connect.Response[api.PutManifestResponse], error) {
	served, stored, err := h.openAuthorized(ctx, request.Msg.Shard, entry.PermissionAttest)
	if err != nil {
		return nil, err
	}
	manifest, err := snapshot.DecodeManifest(request.Msg.Manifest)
	if err != nil {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "manifest does not decode: %v", err)
	}
	if err := served.WaitForPosition(ctx, manifest.Checkpoint); err != nil {
		return nil, err
	}
	log := served.GetStore()
	if err := checkManifest(served.GetName(), log, manifest); err != nil {
		return nil, err
	}
	// Attestations and evictions since the last upload may have released some of the caller's space.
	if err := stored.updateRetention(log); err != nil {
		return nil, err
	}
	if err := h.checkCallerSpace(ctx, len(request.Msg.Manifest)); err != nil {
		return nil, err
	}
	grants := append(h.host.ListAttestGrants(served.GetName(), transport.GetPeer(ctx).PublicKey), unknownGrant)
	missing, err := stored.putManifest(manifest, request.Msg.Manifest, grants[0])
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&api.PutManifestResponse{MissingChunkHashes: transport.EncodeHashes(missing)}), nil
}

func (h handler) PutChunk(ctx context.Context, request *connect.Request[api.PutChunkRequest]) (*connect.Response[api.PutChunkResponse], error) {
	served, stored, err := h.openAuthorized(ctx, request.Msg.Shard, entry.PermissionAttest)
	if err != nil {
		return nil, err
	}
	manifestHash, err := transport.DecodeHash("manifest_hash", request.Msg.ManifestHash)
	if err != nil {
		return nil, err
	}
	if err := h.checkCallerSpace(ctx, len(request.Msg.Chunk)); err != nil {
		return nil, err
	}
	err = h.reads.RunBulk(ctx, func() (int, error) {
		data := request.Msg.Chunk
		chunk, err := snapshot.DecodeChunk(data)
		if err != nil {
			return len(data), entry.Errorf(entry.CodeInvalidArgument, "chunk of %d bytes does not decode: %v", len(data), err)
		}
		if chunk.StubCount > 0 {
			return len(data), entry.Errorf(entry.CodeInvalidArgument, "chunk %s has %d row stubs; an upload must have none", chunk.Hash, chunk.StubCount)
		}
		return len(data), stored.putChunk(served.GetStore(), manifestHash, chunk, data)
	})
	return connect.NewResponse(&api.PutChunkResponse{}), err
}

func (h handler) GetManifest(ctx context.Context, request *connect.Request[api.GetManifestRequest]) (*connect.Response[api.GetManifestResponse], error) {
	manifest, err := h.readAuthorized(ctx, request.Msg.Shard, "manifest_hash", request.Msg.ManifestHash, h.ReadManifest)
	return connect.NewResponse(&api.GetManifestResponse{Manifest: manifest}), err
}

func (h handler) GetChunk(ctx context.Context, request *connect.Request[api.GetChunkRequest]) (*connect.Response[api.GetChunkResponse], error) {
	chunk, err := h.readAuthorized(ctx, request.Msg.Shard, "chunk_hash", request.Msg.ChunkHash, h.ReadChunk)
	h.sentBytes.Add(uint64(len(chunk)))
	return connect.NewResponse(&api.GetChunkResponse{Chunk: chunk}), err
}

// readAuthorized returns the file that the hash in the request field fieldName addresses.
func (h handler) readAuthorized(ctx context.Context, shard, fieldName string, encodedHash []byte,
	read func(context.Context, entry.ShardName, entry.Hash) ([]byte, error),
) ([]byte, error) {
	served, err := h.authorizeCaller(ctx, shard, entry.PermissionRead)
	if err != nil {
		return nil, err
	}
	hash, err := transport.DecodeHash(fieldName, encodedHash)
	if err != nil {
		return nil, err
	}
	return read(ctx, served.GetName(), hash)
}

func (h handler) AssignChunkSource(ctx context.Context, request *connect.Request[api.AssignChunkSourceRequest]) (*connect.Response[api.AssignChunkSourceResponse], error) {
	served, err := h.authorizeCaller(ctx, request.Msg.Shard, entry.PermissionRead)
	if err != nil {
		return nil, err
	}
	manifestHash, err := transport.DecodeHash("manifest_hash", request.Msg.ManifestHash)
	if err != nil {
		return nil, err
	}
	relays := h.trees.AssignSources(served.GetName(), manifestHash, request.Msg.RelayOffer, transport.GetPeer(ctx))
	return connect.NewResponse(&api.AssignChunkSourceResponse{Relays: relays}), nil
}
