package shard

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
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
	// isDead means that the node sends no pings.
	isDead         bool
	hasNeverJoined bool
}

func (p headPeer) FetchHead(ctx context.Context, _ *connect.Request[api.FetchHeadRequest]) (*connect.Response[api.FetchHeadResponse], error) {
	wait.Sleep(ctx, p.delay)
	return connect.NewResponse(&api.FetchHeadResponse{Head: p.note, HasNeverJoined: p.hasNeverJoined}), errors.Join(p.err, ctx.Err())
}

func TestFetchSignedHeadsReturnsValidHeadsOnceAFollowerHasOne(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	log := country.CreateShard("nl")
	log.AppendCheckpoint()
	older, newer, minority := new(log.SignHead(1)).Encode(), new(log.SignHead(2)).Encode(), new(log.SignHead(2, country.NodeSigners[0])).Encode()
	broken, refusal := connect.NewError(connect.CodeUnavailable, nil), entry.Errorf(entry.CodeUnknownShard, "the node has no replica yet")
	for _, test := range []struct {
		name             string
		leader, follower headPeer
		expectedSizes    []uint64
		expectedCode     entry.Code
		expectedDuration time.Duration
	}{
		{"slower leader", headPeer{note: newer, delay: time.Second}, headPeer{note: older}, []uint64{1, 2}, "", time.Second},
		{"silent leader", headPeer{note: newer, delay: time.Hour}, headPeer{note: older}, []uint64{1}, "", signedHeadTimeout},
		{"leader's head lacks a majority", headPeer{note: minority}, headPeer{note: older}, []uint64{1}, "", 0},
		{"follower's head lacks a majority", headPeer{note: older}, headPeer{note: minority}, nil, "", 0},
		{"empty follower of a recovery's survivor", headPeer{note: older}, headPeer{}, nil, "", 0},
		{"follower without a replica", headPeer{}, headPeer{err: refusal}, nil, "", 0},
		{"follower of an earlier release", headPeer{note: older}, headPeer{err: connect.NewError(connect.CodeUnimplemented, nil)}, nil, "", 0},
		{"stopped follower", headPeer{}, headPeer{err: broken, isDead: true}, nil, "", 0},
		{"paused follower", headPeer{}, headPeer{delay: time.Hour, isDead: true}, nil, "", signedHeadTimeout},
		{"slow follower", headPeer{}, headPeer{note: older, delay: 3 * time.Second}, []uint64{1}, "", 3 * time.Second},
		{"slow follower of a leader with a head", headPeer{note: newer}, headPeer{delay: time.Hour}, []uint64{2}, "", signedHeadTimeout},
		{"live follower that never answers", headPeer{}, headPeer{delay: time.Hour}, nil, entry.CodeUnavailable, liveFollowerTimeout},
		{"broken connection to a live follower", headPeer{}, headPeer{err: broken}, nil, entry.CodeUnavailable, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				peers := map[uint16]headPeer{1: test.leader, 2: test.follower}
				runner, startTime := newRunnerOfThirdNode(t, country, log.Name, peers), time.Now()
				heads, err := runner.fetchSignedHeads(t.Context(), 1)
				var sizes []uint64
				for _, head := range heads {
					sizes = append(sizes, head.Size)
				}
				if slices.Sort(sizes); !slices.Equal(sizes, test.expectedSizes) || entry.GetCode(err) != test.expectedCode || time.Since(startTime) != test.expectedDuration {
					t.Errorf("after %s the heads have sizes %v and the error is %v, expected %s, %v and code %q",
						time.Since(startTime), sizes, err, test.expectedDuration, test.expectedSizes, test.expectedCode)
				}
			})
		})
	}
}

func newRunnerOfThirdNode(t *testing.T, country *logtest.Country, shard entry.ShardName, peers map[uint16]headPeer) *Runner {
	const self = 3
	readClock := func() replica.Time { return replica.Time{} }
	monitor := replica.NewMonitor(self, readClock)
	for number, peer := range peers {
		if !peer.isDead {
			remote := replica.NewMonitor(number, readClock)
			testutil.RequireNoError(t, remote.ReceivePing(self, monitor.EncodePing(number)))
			testutil.RequireNoError(t, monitor.ReceivePing(number, remote.EncodePing(self)))
		}
	}
	return &Runner{peerDirectory: peerDirectory{name: shard, env: &Environment{
		Self: self, Monitor: monitor, GetRegistry: country.GetRegistry, GetPeerClient: func(node entry.Node) apiconnect.PeerServiceClient { return peers[node.Number] },
	}}}
}
