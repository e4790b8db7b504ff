package view

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
)

const (
	testShard   entry.ShardName = "nl/rtm"
	testTimeout                 = time.Minute
	day                         = 24 * time.Hour
)

// reduceTrail appends each payload to the state. Three payloads misbehave after
// damaging their copy of the state.
func reduceTrail(state []byte, event *Event) ([]byte, error) {
	switch string(event.Payload) {
	case "fail":
		clear(state)
		return nil, errors.New("bad payload")
	case "panic":
		clear(state)
		panic("bad payload")
	case "reset":
		return nil, nil
	}
	return fmt.Appendf(state, "%s;", event.Payload), nil
}

// mirrorIndex copies every state, and counts the changes whose OldState was wrong.
type mirrorIndex struct {
	states          map[string]string
	wrongStateCount int
}

func (i *mirrorIndex) OnChange(change Change) {
	if i.states[string(change.Key)] != string(change.OldState) {
		i.wrongStateCount++
	}
	if i.states[string(change.Key)] = string(change.NewState); len(change.NewState) == 0 {
		delete(i.states, string(change.Key))
	}
}

func newTrailDefinition() Definition {
	return Definition{
		Name: "trail", Version: 1, Reduce: reduceTrail, Expiry: map[string]time.Duration{"expiring": 30 * day},
		NewIndex: func() Index { return &mirrorIndex{states: map[string]string{}} },
	}
}

// testingT is what *testing.T and *rapid.T share.
type testingT interface {
	testutil.TB
	Cleanup(func())
}

// fixture is one shard in memory.
type fixture struct {
	*memorysource.Source
	t          testingT
	admin      *logtest.Writer
	definition Definition
}

func newFixture(t testingT) *fixture {
	log := logtest.NewLog(t)
	return &fixture{Source: memorysource.NewShard(log), t: t, admin: log.Admin, definition: newTrailDefinition()}
}

// testView is a View of the fixture's shard with its alarms.
type testView struct {
	*View
	fixture *fixture
	mutex   sync.Mutex
	alarms  []*entry.Error
}

func (f *fixture) openView(source viewsource.Source, options Options) *testView {
	f.t.Helper()
	opened := &testView{fixture: f}
	options.Logger, options.ReadTimeout = slog.New(slog.DiscardHandler), testTimeout
	if options.CacheDirectory != "" && options.SharedMemoryDirectory == "" {
		options.SharedMemoryDirectory = filepath.Dir(options.CacheDirectory)
	}
	options.OnAlarm = func(_ entry.ShardName, alarm *entry.Error) {
		opened.mutex.Lock()
		defer opened.mutex.Unlock()
		opened.alarms = append(opened.alarms, alarm)
	}
	var err error
	opened.View, err = OpenSources(f.definition, map[entry.ShardName]viewsource.Source{testShard: source}, options)
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (f *fixture) newAttesterSource(subject string) *memorysource.Attester {
	return &memorysource.Attester{Source: f.Source, Writer: f.Log.AddWriter(subject, entry.PermissionAttest)}
}

func (f *fixture) openAttesters() []*testView {
	return []*testView{
		f.openView(f.newAttesterSource("attester-1"), Options{Attest: true}),
		f.openView(f.newAttesterSource("attester-2"), Options{Attest: true}),
	}
}

// appendSnapshot appends a checkpoint and waits until each attester has attested it.
func (f *fixture) appendSnapshot(attesters ...*testView) uint64 {
	f.t.Helper()
	checkpoint := f.Log.AppendCheckpoint()
	f.Publish()
	for _, attester := range attesters {
		testutil.WaitUntil(f.t, "the checkpoint is attested", func() bool { return attester.getStatus().AttestedCheckpoint == checkpoint })
	}
	return checkpoint
}

func (v *testView) getStatus() ShardStatus { return v.GetStatus()[0] }

func (v *testView) listAlarms() []*entry.Error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Clone(v.alarms)
}

// getAtHead returns the row of key once the view has reached the log's last position.
func (v *testView) getAtHead(key string) Row {
	v.fixture.t.Helper()
	v.fixture.Publish()
	row, err := v.Get(context.Background(), testShard, []byte(key), v.fixture.Log.GetPosition())
	testutil.RequireNoError(v.fixture.t, err)
	return row
}

// requireState checks the state of the key "k" at the head.
func (v *testView) requireState(expected string) {
	v.fixture.t.Helper()
	if row := v.getAtHead("k"); string(row.State) != expected || row.Found != (expected != "") {
		v.fixture.t.Fatalf("row has state %q and Found %t, expected %q", row.State, row.Found, expected)
	}
}

func (v *testView) computeDigestAtHead() entry.Hash {
	v.fixture.t.Helper()
	v.fixture.Publish()
	digest, err := v.ComputeDigest(context.Background(), testShard, v.fixture.Log.GetPosition())
	testutil.RequireNoError(v.fixture.t, err)
	return digest.StateDigest
}

func newExpiredContext(t *testing.T) context.Context {
	ctx, cancel := context.WithDeadline(t.Context(), time.Unix(0, 0))
	t.Cleanup(cancel)
	return ctx
}

// faultySource overrides the methods of an honest source whose fields are set.
type faultySource struct {
	viewsource.Source
	// filterRecords may change or delay each record that a stream is about to return.
	filterRecords func(*client.Record)
	// falseHistories are offered before the honest history.
	falseHistories [][]client.Record
	// falseChunks are offered before each honest chunk.
	falseChunks func(honest []byte) [][]byte
}

func (s *faultySource) OpenStream(ctx context.Context, options viewsource.StreamOptions) (viewsource.Stream, error) {
	stream, err := s.Source.OpenStream(ctx, options)
	if err != nil || s.filterRecords == nil {
		return stream, err
	}
	return &singleRecordStream{Stream: stream, filter: s.filterRecords}, nil
}

func (s *faultySource) ReadHistory(ctx context.Context, keyHash entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	for _, records := range s.falseHistories {
		if consume(memorysource.NewHistory(records)) == nil {
			return nil
		}
	}
	return s.Source.ReadHistory(ctx, keyHash, from, to, consume)
}

func (s *faultySource) OpenDownload(entry.Hash) viewsource.Download { return s }

func (s *faultySource) FetchChunk(ctx context.Context, hash entry.Hash, check func([]byte) error) (accepted []byte, err error) {
	_, err = s.Source.OpenDownload(entry.Hash{}).FetchChunk(ctx, hash, func(honest []byte) error {
		copies := [][]byte{honest}
		if s.falseChunks != nil {
			copies = append(s.falseChunks(honest), honest)
		}
		var err error
		for _, accepted = range copies {
			if err = check(accepted); err == nil {
				break
			}
		}
		return err
	})
	return accepted, err
}

// singleRecordStream returns one record at a time, so that a view commits at every position.
type singleRecordStream struct {
	viewsource.Stream
	filter   func(*client.Record)
	buffered []client.Record
}

func (s *singleRecordStream) ReadRecords(ctx context.Context) (records []client.Record, err error) {
	if len(s.buffered) == 0 {
		if s.buffered, err = s.Stream.ReadRecords(ctx); err != nil {
			return nil, err
		}
	}
	records, s.buffered = s.buffered[:1], s.buffered[1:]
	s.filter(&records[0])
	return records, nil
}
