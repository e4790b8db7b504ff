package witness

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// testReplica is a HeadSource with its own Collector.
type testReplica struct {
	log       *logtest.Log
	collector *Collector
	witnesses atomic.Pointer[[]entry.Witness]
	// maxSize, if not 0, makes the replica's head lag behind the log.
	maxSize      atomic.Uint64
	confirmCount atomic.Int32
	cosignedNote atomic.Pointer[[]byte]
}

func startReplica(t *testing.T, log *logtest.Log, maxSize uint64, witnesses ...entry.Witness) *testReplica {
	replica := &testReplica{log: log}
	replica.maxSize.Store(maxSize)
	replica.witnesses.Store(&witnesses)
	replica.cosignedNote.Store(new([]byte))
	replica.collector = NewCollector(CollectorOptions{
		Interval: 5 * time.Millisecond, Logger: slog.New(slog.DiscardHandler),
		ListShards:    func() []HeadSource { return []HeadSource{replica} },
		ListWitnesses: func() []entry.Witness { return *replica.witnesses.Load() },
	})
	var runner sync.WaitGroup
	runner.Go(func() { replica.collector.Run(t.Context()) })
	t.Cleanup(runner.Wait)
	return replica
}

func (r *testReplica) GetName() entry.ShardName { return r.log.Name }

func (r *testReplica) GetHead() (uint64, []byte) {
	head := r.log.GetHead()
	if size := r.maxSize.Load(); size != 0 {
		head = r.log.SignHead(size, r.log.Country.NodeSigners...)
	}
	return head.Size, head.Encode()
}

func (r *testReplica) ProveConsistency(oldSize, newSize uint64) ([]entry.Hash, error) {
	return r.log.ProveConsistency(oldSize, newSize), nil
}

func (r *testReplica) ConfirmPosition(context.Context) (uint64, error) {
	r.confirmCount.Add(1)
	return r.log.GetPosition(), nil
}

func (r *testReplica) PublishCosignedHead(_ uint64, note []byte) { r.cosignedNote.Store(&note) }

func (r *testReplica) waitForCosignatures(t *testing.T, minSize uint64, witnesses ...entry.Witness) proof.Head {
	t.Helper()
	var head proof.Head
	testutil.WaitUntil(t, fmt.Sprintf("size %d is cosigned", minSize), func() bool {
		head, _ = proof.ParseHead(*r.cosignedNote.Load())
		_, err := proof.VerifyCosignatures(head, proof.WitnessPolicy{Witnesses: witnesses, MinCount: len(witnesses)})
		return err == nil && head.Size >= minSize
	})
	if err := r.log.Country.GetRegistry().VerifyHead(r.log.Name, head); err != nil {
		t.Fatal(err)
	}
	return head
}

func (r *testReplica) listResults() (results []Result) {
	for _, status := range r.collector.ListStatuses() {
		results = append(results, status.Result)
	}
	return results
}

func (r *testReplica) waitForResults(t *testing.T, expected ...Result) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprintf("the results are %q", expected), func() bool { return slices.Equal(r.listResults(), expected) })
}

func startServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func startWitness(t *testing.T, name string, log *logtest.Log) entry.Witness {
	w := openTestWitness(t, name, log)
	return w.describe(startServer(t, w.mux))
}

func TestEveryReplicaCollectsFromEveryWitnessWhileTheLogGrows(t *testing.T) {
	testutil.SkipIfShort(t)
	log := newTestLog(t, 2)
	witnesses := []entry.Witness{startWitness(t, "first", log), startWitness(t, "second", log)}
	replicas := []*testReplica{startReplica(t, log, 0, witnesses...), startReplica(t, log, 0, witnesses...), startReplica(t, log, 0, witnesses...)}
	for size := uint64(3); size <= 300; size++ {
		extendLog(log, size, "original")
		time.Sleep(time.Millisecond)
		for _, replica := range replicas {
			if results := replica.listResults(); slices.Contains(results, ResultConflict) || slices.Contains(results, ResultRejected) {
				t.Fatalf("false alarm: %+v", replica.collector.ListStatuses())
			}
		}
	}
	for _, replica := range replicas {
		replica.waitForCosignatures(t, 300, witnesses...)
	}
}

func TestCosignatureOfAnIdleShardIsRenewed(t *testing.T) {
	testutil.SkipIfShort(t)
	log := newTestLog(t, 3)
	witness := startWitness(t, "witness", log)
	replica := startReplica(t, log, 0, witness)
	getCosignatureTime := func() uint64 {
		head := replica.waitForCosignatures(t, 3, witness)
		unixSeconds, _ := head.FindCosignature(witness)
		return unixSeconds
	}
	firstTime := getCosignatureTime()
	testutil.WaitUntil(t, "the head has a later cosignature", func() bool { return getCosignatureTime() > firstTime })
}

func TestLaggingReplicaRaisesNoAlarmAndCatchesUp(t *testing.T) {
	log := newTestLog(t, 9)
	witness := startWitness(t, "witness", log)
	startReplica(t, log, 0, witness).waitForCosignatures(t, 9, witness)
	lagging := startReplica(t, log, 4, witness)
	testutil.WaitUntil(t, "the replica has submitted twice", func() bool { return lagging.confirmCount.Load() >= 2 })
	lagging.waitForResults(t, "")
	lagging.maxSize.Store(0)
	lagging.waitForCosignatures(t, 9, witness)
}

func TestRewrittenHistoryOfAnyLengthIsConflict(t *testing.T) {
	log := newTestLog(t, 9)
	witness := startWitness(t, "witness", log)
	startReplica(t, log, 0, witness).waitForCosignatures(t, 9, witness)
	for _, size := range []uint64{5, 8, 9, 12} {
		replica := startReplica(t, forkLog(log, 5, size), 0, witness)
		replica.waitForResults(t, ResultConflict)
		if note := *replica.cosignedNote.Load(); note != nil {
			t.Errorf("a fork of size %d has a cosigned head:\n%s", size, note)
		}
	}
}

func TestResponsesAreClassifiedAndConflictOutlastsOtherFailures(t *testing.T) {
	testutil.SkipIfShort(t)
	log := newTestLog(t, 3)
	w := openTestWitness(t, "witness", log)
	var status, requestCount atomic.Int32
	status.Store(http.StatusServiceUnavailable)
	witness := w.describe(startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1); status.Load() == 0 {
			w.mux.ServeHTTP(writer, request)
			return
		}
		writer.WriteHeader(int(status.Load()))
	})))
	replica := startReplica(t, log, 0, witness)
	for _, step := range []struct {
		status   int32
		expected Result
	}{
		{http.StatusServiceUnavailable, ResultUnavailable}, {http.StatusNotFound, ResultRejected}, {http.StatusTooManyRequests, ResultUnavailable},
		{http.StatusOK, ResultRejected}, {http.StatusConflict, ResultConflict}, {http.StatusServiceUnavailable, ResultConflict},
		{http.StatusForbidden, ResultConflict},
	} {
		status.Store(step.status)
		// A request starts only after the result of the one before it is recorded.
		minCount := requestCount.Load() + 2
		testutil.WaitUntil(t, "the collector has retried", func() bool { return requestCount.Load() >= minCount })
		replica.waitForResults(t, step.expected)
	}
	status.Store(0)
	replica.waitForResults(t, ResultCosigned)
}

func TestUnresponsiveWitnessHidesNoCosignatureAndReplacedOneIsDropped(t *testing.T) {
	log := newTestLog(t, 3)
	first, second := startWitness(t, "first", log), startWitness(t, "second", log)
	release := make(chan struct{})
	unresponsive := entry.Witness{Name: "unresponsive", URL: startServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The server then notices a closed connection.
		select {
		case <-release:
		case <-request.Context().Done():
		}
	}))}
	replica := startReplica(t, log, 0, unresponsive, first)
	replica.waitForCosignatures(t, 3, first)
	close(release)

	replica.witnesses.Store(&[]entry.Witness{second})
	head := replica.waitForCosignatures(t, 3, second)
	if _, found := head.FindCosignature(first); found {
		t.Error("the head keeps the cosignature of a removed witness")
	}
	replica.waitForResults(t, ResultCosigned)
}

func TestSubmissionsAreRateLimited(t *testing.T) {
	testutil.SkipIfShort(t)
	log := newTestLog(t, 2)
	w := openTestWitness(t, "witness", log)
	var requestCount atomic.Int32
	startTime := time.Now()
	startReplica(t, log, 0, w.describe(startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		w.mux.ServeHTTP(writer, request)
	}))))
	testutil.WaitUntil(t, "the burst is used twice over", func() bool {
		log.Admin.AppendEvent("scan", "key", "payload")
		return requestCount.Load() > 2*maxRoundsPerSecond
	})
	if elapsed := time.Since(startTime); elapsed < time.Second {
		t.Errorf("%d requests took %s, expected at least 1s", requestCount.Load(), elapsed)
	}
}

func TestServerNeedsTheWitnessKeyOrTrustedCertificate(t *testing.T) {
	log := newTestLog(t, 3)
	w := openTestWitness(t, "witness", log)
	for signer, expected := range map[*entry.Signer]Result{w.options.Signer: ResultCosigned, logtest.NewSigner("other"): ResultUnavailable} {
		certificate, err := transport.NewCertificate(signer.GetPrivateKey())
		if err != nil {
			t.Fatal(err)
		}
		server := httptest.NewUnstartedServer(w.mux)
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*certificate}}
		server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
		server.StartTLS()
		t.Cleanup(server.Close)
		startReplica(t, log, 0, w.describe(server.URL)).waitForResults(t, expected)
	}
}
