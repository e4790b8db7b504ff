// Package readtest serves a logtest.Log from real storage through a real read
// service, in place of a replica.
package readtest

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
	"github.com/ridgeway-exchange/chainlog/internal/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Replica serves the records of Log that Publish has copied.
type Replica struct {
	Log     *logtest.Log
	Store   *storage.Shard
	Service *readservice.Service
	// Mux takes further handlers.
	Mux    *http.ServeMux
	Target transport.Target

	t     testing.TB
	shard *readservice.Shard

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
	for position := r.verifier.GetPosition() + 1; position <= r.Log.GetPosition(); position++ {
		record := r.Log.GetRecord(position)
		prepared := &verifier.Prepare(r.Log.ID, [][]byte{record.Data})[0]
		verdict := r.verifier.Apply(prepared, record.Timestamp)
		if verdict.State != nil {
			r.Store.PutCheckpoint(position, verdict.State)
		}
		if err := r.Store.Append([]storage.Record{{Record: record, ChainHash: verdict.ChainHash, Entry: &prepared.Entry}}); err != nil {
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

// ConfirmPosition implements readservice.Replica.
func (r *Replica) ConfirmPosition(context.Context) (uint64, error) { return r.Store.GetPosition(), nil }

// ReportError implements readservice.Replica.
func (r *Replica) ReportError(err error) { r.t.Errorf("storage error: %v", err) }
