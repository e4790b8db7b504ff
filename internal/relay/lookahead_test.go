package relay

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// permissiveState is the state of a relay that has reached no revocation.
type permissiveState struct{}

func (permissiveState) CanReadAt(entry.PublicKey, int64) bool    { return true }
func (permissiveState) InspectVerifier(func(*verifier.Verifier)) {}

func TestRelayThatIsFarBehindEnforcesLaterRestrictionsAndKeepsServing(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	log, admin := cluster.Log, cluster.Log.Admin
	reader, revoked := log.AddWriter("reader", entry.PermissionRead), log.AddWriter("revoked", entry.PermissionRead)
	first := admin.AppendEvent("plain", "erased", "first")
	second := admin.AppendEvent("plain", "erased", "second")
	kept := admin.AppendEvent("plain", "kept", "third")
	admin.EraseKey("erased")
	admin.Revoke(revoked)

	logClient, listener := cluster.NewClient(reader.Signers[0]), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	relay := New(logClient, listener, Options{})
	shard := relay.AddShard(fakecluster.Shard, nil)
	shard.readers.staleness = relay.staleness.TrackShard(fakecluster.Shard, time.Now().Add(-time.Hour), shard.readers.judgedPosition.Load)
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { _ = relay.Serve(ctx, nil) })
	defer server.Wait()
	defer cancel()
	publishRecord := func(position uint64) {
		page := &api.Page{FirstPosition: position, RecordCount: 1, Records: log.EncodePage(position, position)}
		shard.PublishPages(permissiveState{}, []subscriber.RelayedPage{{Page: page}}, log.GetBatch(position, position).GetRecords())
	}
	readPage := func(position uint64) error {
		conn := testutil.Must(transport.Dial(ctx, logClient.GetCertificate(), transport.Target{Address: listener.Addr().String(), Unauthenticated: true}, transport.ProtocolTail))
		defer conn.Close()
		testutil.RequireNoError(t, conn.WriteMessage(transport.FrameTailRequest, &api.TailRequest{Shard: string(fakecluster.Shard), FromPosition: position}))
		for {
			if frameType, _, err := conn.ReadFrame(); err != nil || frameType != transport.FrameTailStatus {
				return cmp.Or(err, transport.CheckFrameType(frameType, transport.FramePage))
			}
		}
	}

	testutil.WaitUntil(t, "the relay is confirmed", func() bool {
		publishRecord(first)
		return relay.CheckStaleness() == nil
	})
	testutil.RequireCode(t, readPage(first), entry.CodeRangeUnavailable)
	publishRecord(second)
	publishRecord(kept)
	testutil.RequireCode(t, readPage(second), entry.CodeRangeUnavailable)
	testutil.WaitUntil(t, "the relay sends a page without erased content", func() bool {
		publishRecord(kept)
		return readPage(kept) == nil
	})
	revokedPeer := transport.Peer{PublicKey: revoked.Signers[0].GetPublicKey(), Address: netip.MustParseAddr("127.0.0.1")}
	testutil.RequireCode(t, shard.readers.checkStream(ctx, revokedPeer), entry.CodePermissionDenied)
}
