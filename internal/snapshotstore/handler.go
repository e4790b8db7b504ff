package snapshotstore

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"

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
	checkpoint, err := log.FindCheckpoint(manifest.Checkpoint)
	if err != nil {
		return nil, err
	}
	if checkpoint == 0 || checkpoint != manifest.Checkpoint || manifest.ShardID != log.GetShardID() {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "manifest names position %d of shard ID %s, which is not a checkpoint of shard %s",
			manifest.Checkpoint, manifest.ShardID, served.GetName())
	}
	if err := h.checkSpace(len(request.Msg.Manifest)); err != nil {
		return nil, err
	}
	missing, err := stored.putManifest(log, manifest, request.Msg.Manifest, transport.GetPeer(ctx).PublicKey)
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
	if err := h.checkSpace(len(request.Msg.Chunk)); err != nil {
		return nil, err
	}
	err = h.reads.RunBulk(ctx, func() (int, error) {
		return len(request.Msg.Chunk), stored.putChunk(served.GetStore(), manifestHash, request.Msg.Chunk)
	})
	return connect.NewResponse(&api.PutChunkResponse{}), err
}

func (h handler) GetManifest(ctx context.Context, request *connect.Request[api.GetManifestRequest]) (*connect.Response[api.GetManifestResponse], error) {
	manifest, err := h.readFile(ctx, request.Msg.Shard, "manifest_hash", request.Msg.ManifestHash, (*shardStore).getManifestPath)
	return connect.NewResponse(&api.GetManifestResponse{Manifest: manifest}), err
}

func (h handler) GetChunk(ctx context.Context, request *connect.Request[api.GetChunkRequest]) (*connect.Response[api.GetChunkResponse], error) {
	chunk, err := h.readFile(ctx, request.Msg.Shard, "chunk_hash", request.Msg.ChunkHash, (*shardStore).getChunkPath)
	h.sentBytes.Add(uint64(len(chunk)))
	return connect.NewResponse(&api.GetChunkResponse{Chunk: chunk}), err
}

// readFile returns the file that the hash in the request field fieldName addresses. The caller verifies it.
func (h handler) readFile(ctx context.Context, shard, fieldName string, encodedHash []byte, getPath func(*shardStore, entry.Hash) string) ([]byte, error) {
	_, stored, err := h.openAuthorized(ctx, shard, entry.PermissionRead)
	if err != nil {
		return nil, err
	}
	hash, err := transport.DecodeHash(fieldName, encodedHash)
	if err != nil {
		return nil, err
	}
	var data []byte
	err = h.reads.RunBulk(ctx, func() (_ int, err error) {
		data, err = os.ReadFile(getPath(stored, hash))
		return len(data), err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, entry.Errorf(entry.CodeNotFound, "this replica of shard %s has nothing under %s %s; use another replica", shard, fieldName, hash)
	}
	return data, err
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
