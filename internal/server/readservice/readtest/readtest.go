// Package readtest serves a logtest.Log from real storage through a real read
// service, in place of a replica.
package readtest

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Replica serves the records of Log that Publish has copied.
type Replica struct {
	Log     *logtest.Log
	Store   *storage.ShardStore
	Service *readservice.Service
	// Mux takes further handlers.
	Mux    *http.ServeMux
	Target transport.Target
	// IsIsolated makes ConfirmPosition fail.
	IsIsolated atomic.Bool

	t     testing.TB
	shard *readservice.ServedShard

	mutex    sync.Mutex
	verifier *verifier.Verifier
}

// StartReplica serves a new log until the test ends.
func StartReplica(t testing.TB) *Replica {
	t.Helper()
	store, err := storage.Open(t.TempDir(), storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	})
	r := &Replica{t: t, Log: logtest.NewLog(t), Mux: http.NewServeMux()}
	if r.Store, err = store.OpenShard(r.Log.Name, r.Log.ID); err != nil {
		t.Fatal(err)
	}
	r.verifier = verifier.New(r.Log.ID)
	r.Service = readservice.New(r, readservice.Options{})
	r.shard = r.Service.AddShard(r.Log.Name, r.Store, r)
	r.Service.RegisterHandlers(r.Mux)
	r.Target = transporttest.StartServer(t, entry.GenerateSigner(), r.Mux,
		map[transport.Protocol]transport.StreamHandler{transport.ProtocolTail: r.Service.ServeTail})
	r.Publish()
	return r
}

// Apply stores the log's new records without a head that covers them.
func (r *Replica) Apply() {
	r.t.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if from, to := r.verifier.GetPosition()+1, r.Log.GetPosition(); from <= to {
		if err := r.Store.Append(logtest.VerifyRecords(r.verifier, r.Log.ListRecords(from, to))); err != nil {
			r.t.Fatal(err)
		}
	}
}

// Publish stores the log's new records and publishes its head.
func (r *Replica) Publish() {
	r.t.Helper()
	r.Apply()
	head := r.Log.GetHead()
	r.shard.PublishHead(head.Size, head.Encode())
}

// GetRegistryPosition implements readservice.Backend.
func (r *Replica) GetRegistryPosition() uint64 { return r.Log.Country.Registry.GetPosition() }

// GetFeatureLevel implements readservice.Backend.
func (*Replica) GetFeatureLevel() entry.FeatureLevel { return entry.LatestFeatureLevel }

// GetSetIndex implements readservice.Backend.
func (*Replica) GetSetIndex(entry.ShardName) (index, replicaCount int) { return 0, 1 }

// GetSigner implements readservice.Backend.
func (r *Replica) GetSigner() *entry.Signer { return r.Log.Country.NodeSigners[0] }

// ExplainMissingShard implements readservice.Backend.
func (r *Replica) ExplainMissingShard(name entry.ShardName) error {
	return entry.Errorf(entry.CodeUnknownShard, "this replica serves %s, not %s", r.Log.Name, name)
}

// CheckServing implements readservice.Replica.
func (r *Replica) CheckServing() error { return nil }

// Authorize implements readservice.Replica.
func (r *Replica) Authorize(peer transport.Peer, permission entry.Permissions) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.verifier.HasPermission(peer.PublicKey, permission, r.verifier.GetTimestamp()) {
		return entry.Errorf(entry.CodePermissionDenied, "key %s lacks permission %s", peer.PublicKey, permission)
	}
	return nil
}

// ListReadOwnGrants is that of a replica with events.
func (r *Replica) ListReadOwnGrants(key entry.PublicKey) []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return writerstate.ListReadOwnGrants(r.verifier, key, 0)
}

// ConfirmPosition implements readservice.Replica.
func (r *Replica) ConfirmPosition(context.Context) (uint64, error) {
	if r.IsIsolated.Load() {
		return 0, entry.Errorf(entry.CodeNoQuorum, "shard %s has no leader", r.Log.Name)
	}
	return r.Store.GetPosition(), nil
}

// ReportError implements readservice.Replica.
func (r *Replica) ReportError(err error) { r.t.Errorf("storage error: %v", err) }

// ReportPositions implements readservice.Backend. It confirms nothing.
func (*Replica) ReportPositions(*api.GetPositionsRequest) *api.GetPositionsResponse {
	return &api.GetPositionsResponse{}
}

// CheckRegistryReader implements readservice.Backend.
func (*Replica) CheckRegistryReader(transport.Peer) error { return nil }
