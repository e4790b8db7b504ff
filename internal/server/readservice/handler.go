package readservice

import (
	"cmp"
	"context"
	"net/netip"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// readHandler implements apiconnect.ReadServiceHandler.
type readHandler struct{ *Service }

// beginRead is waitForAuthorizedHead for a call with a large response.
func (h readHandler) beginRead(ctx context.Context, name string, minPosition uint64, permission entry.Permissions) (*ServedShard, *signedHead, error) {
	shard, head, err := h.waitForAuthorizedHead(ctx, name, minPosition, permission)
	if err == nil {
		err = transport.ReserveResponse(ctx)
	}
	return shard, head, err
}

// waitForAuthorizedHead waits for a head that covers minPosition, for a caller with permission.
func (h readHandler) waitForAuthorizedHead(ctx context.Context, name string, minPosition uint64, permission entry.Permissions) (*ServedShard, *signedHead, error) {
	shard, err := h.AuthorizeCaller(ctx, name, permission)
	if err != nil {
		return nil, nil, err
	}
	head, err := shard.waitForHead(ctx, minPosition)
	if err != nil {
		return nil, nil, err
	}
	// The head may cover a revocation that arrived during the wait.
	return shard, head, shard.checkPermission(transport.GetPeer(ctx), permission)
}

func (h readHandler) GetHead(ctx context.Context, request *connect.Request[api.GetHeadRequest]) (*connect.Response[api.GetHeadResponse], error) {
	shard, err := h.FindShard(request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	var isConfirmed bool
	minPosition := request.Msg.MinPosition
	if request.Msg.Confirm {
		var latest *signedHead
		latest, isConfirmed = shard.confirmHead(ctx)
		minPosition = max(minPosition, latest.size)
	}
	slot, headKind := &shard.head, "signed"
	if request.Msg.Cosigned {
		slot, headKind = &shard.cosignedHead, "cosigned"
	}
	head, err := shard.waitForSlot(ctx, slot, headKind, minPosition, request.Msg.KnownRoot)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&api.GetHeadResponse{Head: head.note, Confirmed: isConfirmed, RegistryPosition: h.backend.GetRegistryPosition()}), nil
}

func (h readHandler) GetConsistencyProof(ctx context.Context, request *connect.Request[api.GetConsistencyProofRequest]) (*connect.Response[api.GetConsistencyProofResponse], error) {
	oldSize, newSize := request.Msg.OldSize, request.Msg.NewSize
	if oldSize == 0 || oldSize > newSize {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "old_size is %d; it must be from 1 to new_size (%d)", oldSize, newSize)
	}
	shard, err := h.FindShard(request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	if _, err := shard.waitForHead(ctx, newSize); err != nil {
		return nil, err
	}
	hashes, err := shard.store.ProveConsistency(oldSize, newSize)
	if err != nil {
		return nil, shard.convertError(err)
	}
	return connect.NewResponse(&api.GetConsistencyProofResponse{Hashes: transport.EncodeHashes(hashes)}), nil
}

func (h readHandler) Read(ctx context.Context, request *connect.Request[api.ReadRequest]) (*connect.Response[api.ReadResponse], error) {
	shard, head, err := h.beginRead(ctx, request.Msg.Shard, request.Msg.MinPosition, entry.PermissionRead)
	if err == nil && entry.ShardName(request.Msg.Shard).IsRegistry() {
		err = h.backend.CheckRegistryReader(transport.GetPeer(ctx))
	}
	if err != nil {
		return nil, err
	}
	from, to := max(request.Msg.FromPosition, 1), min(cmp.Or(request.Msg.ToPosition, head.size), head.size)
	page := &api.Page{FirstPosition: from, Head: head.note, RegistryPosition: h.backend.GetRegistryPosition()}
	if from <= to {
		maxBytes := min(int(cmp.Or(request.Msg.MaxBytes, defaultPageBytes)), maxResponseBytes)
		if page, err = shard.readPage(ctx, head, from, to, maxBytes); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(&api.ReadResponse{Page: page}), nil
}

func (h readHandler) CheckReadPermission(ctx context.Context, request *connect.Request[api.CheckReadPermissionRequest]) (*connect.Response[api.CheckReadPermissionResponse], error) {
	shard, _, err := h.waitForAuthorizedHead(ctx, request.Msg.Shard, request.Msg.MinPosition, entry.PermissionRead)
	if err != nil {
		return nil, err
	}
	var subscriber transport.Peer
	subscriber.Address, err = netip.ParseAddr(request.Msg.Address)
	if err != nil || len(request.Msg.PublicKey) != len(subscriber.PublicKey) {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "public_key has %d bytes and address is %q; expected %d bytes and an IP address",
			len(request.Msg.PublicKey), request.Msg.Address, len(subscriber.PublicKey))
	}
	subscriber.PublicKey = entry.PublicKey(request.Msg.PublicKey)
	if err := shard.authorize(ctx, subscriber, entry.PermissionRead); err != nil {
		return nil, err
	}
	return connect.NewResponse(&api.CheckReadPermissionResponse{}), nil
}
