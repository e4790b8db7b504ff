package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// headPeer answers FetchHead with note or err after delay.
type headPeer struct {
	apiconnect.PeerServiceClient
	note  []byte
	err   error
	delay time.Duration
}

func (p headPeer) FetchHead(ctx context.Context, _ *connect.Request[api.FetchHeadRequest]) (*connect.Response[api.FetchHeadResponse], error) {
	wait.Sleep(ctx, p.delay)
	return connect.NewResponse(&api.FetchHeadResponse{Head: p.note}), errors.Join(p.err, ctx.Err())
}

func TestFetchSignedHeadsReturnsValidHeadsOnceAFollowerHasOne(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	log := country.CreateShard("nl")
	log.AppendCheckpoint()
	older, newer, minority := new(log.SignHead(1)).Encode(), new(log.SignHead(2)).Encode(), new(log.SignHead(2, country.NodeSigners[0])).Encode()
	for _, test := range []struct {
		name             string
		leader, follower headPeer
		expectedSizes    []uint64
		failsOpen        bool
	}{
		{"slower leader", headPeer{note: newer, delay: time.Second}, headPeer{note: older}, []uint64{1, 2}, false},
		{"silent leader", headPeer{note: newer, delay: time.Hour}, headPeer{note: older}, []uint64{1}, false},
		{"leader's head lacks a majority", headPeer{note: minority}, headPeer{note: older}, []uint64{1}, false},
		{"follower's head lacks a majority", headPeer{note: older}, headPeer{note: minority}, nil, false},
		{"empty follower of a recovery's survivor", headPeer{note: older}, headPeer{}, nil, false},
		{"follower of an earlier release", headPeer{note: older}, headPeer{err: connect.NewError(connect.CodeUnimplemented, nil)}, nil, false},
		{"slow follower", headPeer{}, headPeer{note: older, delay: 3 * time.Second}, []uint64{1}, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				peers := map[uint16]headPeer{1: test.leader, 2: test.follower}
				runner := &Runner{peerDirectory: peerDirectory{name: log.Name, env: &Environment{
					Self: 3, GetRegistry: country.GetRegistry, GetPeerClient: func(node entry.Node) apiconnect.PeerServiceClient { return peers[node.Number] },
				}}}
				var sizes []uint64
				for _, head := range runner.fetchSignedHeads(t.Context(), 1) {
					sizes = append(sizes, head.Size)
				}
				var err error
				if slices.Sort(sizes); !slices.Equal(sizes, test.expectedSizes) {
					err = fmt.Errorf("the heads have sizes %v, expected %v", sizes, test.expectedSizes)
				}
				if test.failsOpen {
					testutil.ExpectFailure(t, "sizes [],", err)
				} else {
					testutil.RequireNoError(t, err)
				}
			})
		})
	}
}
