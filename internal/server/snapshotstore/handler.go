package snapshotstore

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// RegisterHandlers adds the snapshot API to mux.
func (s *Store) RegisterHandlers(mux *http.ServeMux) {
	mux.Handle(apiconnect.NewSnapshotServiceHandler(handler{s}, transport.HandlerOptions))
}

// handler implements apiconnect.SnapshotServiceHandler.
type handler struct{ *Store }

// authorizeCaller refuses a registry, which anyone may read.
func (h handler) authorizeCaller(ctx context.Context, name string, permission entry.Permissions) (*readservice.ServedShard, error) {
	served, err := h.reads.AuthorizeCaller(ctx, name, permission)
	if err == nil && served.GetName().IsRegistry() {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "shard %s is a registry, which has no snapshots", served.GetName())
	}
	return served, err
}

func (h handler) openAuthorized(ctx context.Context, name string, permission entry.Permissions) (*readservice.ServedShard, *shardStore, error) {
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

// manifestRequest is an attester's request with a manifest of a checkpoint in log.
type manifestRequest struct {
	stored   *shardStore
	log      *storage.ShardStore
	manifest *snapshot.Manifest
	grant    uint64
}

func (h handler) checkManifestRequest(ctx context.Context, name string, data []byte) (manifestRequest, error) {
	served, stored, err := h.openAuthorized(ctx, name, entry.PermissionAttest)
	if err != nil {
		return manifestRequest{}, err
	}
	manifest, err := snapshot.DecodeManifest(data)
	if err != nil {
		return manifestRequest{}, entry.Errorf(entry.CodeInvalidArgument, "manifest does not decode: %v", err)
	}
	if err := served.WaitForPosition(ctx, manifest.Checkpoint); err != nil {
		return manifestRequest{}, err
	}
	log, grants := served.GetStore(), append(h.host.ListAttestGrants(served.GetName(), transport.GetPeer(ctx).PublicKey), unknownGrant)
	return manifestRequest{stored, log, manifest, grants[0]}, checkManifest(served.GetName(), log, manifest)
}

func (h handler) StageChunk(ctx context.Context, request *connect.Request[api.StageChunkRequest]) (*connect.Response[api.StageChunkResponse], error) {
	checked, err := h.checkManifestRequest(ctx, request.Msg.Shard, request.Msg.Header)
	if err != nil {
		return nil, err
	}
	chunkHash, err := transport.DecodeHash("chunk_hash", request.Msg.ChunkHash)
	if err != nil {
		return nil, err
	}
	response, err := checked.stored.stageChunk(checked.log, checked.manifest, checked.grant, chunkHash, request.Msg.Page)
	return connect.NewResponse(response), err
}

func (h handler) PutManifest(ctx context.Context, request *connect.Request[api.PutManifestRequest]) (*connect.Response[api.PutManifestResponse], error) {
	checked, err := h.checkManifestRequest(ctx, request.Msg.Shard, request.Msg.Manifest)
	if err != nil {
		return nil, err
	}
	// Attestations and evictions since the last upload may have released some of the caller's space.
	if err := checked.stored.updateRetention(checked.log); err != nil {
		return nil, err
	}
	if err := h.checkCallerSpace(ctx, len(request.Msg.Manifest)); err != nil {
		return nil, err
	}
	missing, err := checked.stored.putManifest(checked.manifest, request.Msg.Manifest, checked.grant)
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
	var upload chunkUpload
	delta := snapshot.Delta{ChangedRows: request.Msg.Chunk, UnchangedKeyHashes: request.Msg.UnchangedKeyHashes}
	upload.manifestHash, err = transport.DecodeHash("manifest_hash", request.Msg.ManifestHash)
	if err == nil && len(delta.UnchangedKeyHashes) != 0 {
		upload.chunkHash, err = transport.DecodeHash("chunk_hash", request.Msg.ChunkHash)
	}
	if err == nil {
		err = h.checkCallerSpace(ctx, delta.GetSize())
	}
	if err != nil {
		return nil, err
	}
	upload.mayReuseRows = h.hasSpareSpace()
	err = h.reads.RunUpload(ctx, delta.GetSize(), func() (err error) {
		if upload.changed, upload.unchangedKeys, err = delta.Decode(); err != nil {
			return entry.Errorf(entry.CodeInvalidArgument, "chunk of %d bytes is invalid: %v", delta.GetSize(), err)
		}
		return stored.putChunk(served.GetStore(), upload)
	})
	return connect.NewResponse(&api.PutChunkResponse{}), err
}

func (h handler) GetManifest(ctx context.Context, request *connect.Request[api.GetManifestRequest]) (*connect.Response[api.GetManifestResponse], error) {
	manifest, err := h.readAuthorized(ctx, request.Msg.Shard, "manifest_hash", request.Msg.ManifestHash,
		func(ctx context.Context, served *readservice.ServedShard, hash entry.Hash) ([]byte, error) {
			return h.ReadManifest(ctx, served.GetName(), hash)
		})
	return connect.NewResponse(&api.GetManifestResponse{Manifest: manifest}), err
}

func (h handler) GetChunk(ctx context.Context, request *connect.Request[api.GetChunkRequest]) (*connect.Response[api.GetChunkResponse], error) {
	chunk, err := h.readAuthorized(ctx, request.Msg.Shard, "chunk_hash", request.Msg.ChunkHash, h.readAwaitedChunk)
	if err != nil {
		return nil, err
	}
	response := relay.NewChunkResponse(request.Msg, chunk)
	h.sentBytes.Add(uint64(len(response.Chunk)))
	return connect.NewResponse(response), nil
}

// readAuthorized returns the file that the hash in the request field fieldName addresses.
func (h handler) readAuthorized(ctx context.Context, shard, fieldName string, encodedHash []byte,
	read func(context.Context, *readservice.ServedShard, entry.Hash) ([]byte, error),
) ([]byte, error) {
	served, err := h.authorizeCaller(ctx, shard, entry.PermissionRead)
	if err != nil {
		return nil, err
	}
	hash, err := transport.DecodeHash(fieldName, encodedHash)
	if err != nil {
		return nil, err
	}
	if err := transport.ReserveResponse(ctx); err != nil {
		return nil, err
	}
	return read(ctx, served, hash)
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
	stripes := h.trees.AssignSources(served.GetName(), manifestHash, request.Msg.RelayOffer, transport.GetPeer(ctx))
	return connect.NewResponse(&api.AssignChunkSourceResponse{Stripes: stripes}), nil
}

func (h handler) AwaitSnapshot(ctx context.Context, request *connect.Request[api.AwaitSnapshotRequest]) (*connect.Response[api.AwaitSnapshotResponse], error) {
	_, stored, err := h.openAuthorized(ctx, request.Msg.Shard, entry.PermissionRead)
	if err != nil {
		return nil, err
	}
	baseHash, err := transport.DecodeHash("base_manifest_hash", request.Msg.BaseManifestHash)
	if err != nil {
		return nil, err
	}
	response, err := stored.addDemand(baseHash, request.Msg.MinCheckpoint)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}
