package witness

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// testWitness is a Service for the country of one log.
type testWitness struct {
	t        *testing.T
	options  ServiceOptions
	service  *Service
	mux      *http.ServeMux
	registry *registry.State
}

func newTestLog(t *testing.T, size uint64) *logtest.Log {
	log := logtest.NewLog(t)
	extendLog(log, size, "original")
	return log
}

func extendLog(log *logtest.Log, size uint64, payload string) {
	for log.GetPosition() < size {
		log.Admin.AppendEvent("scan", "key", payload)
	}
}

// forkLog returns a log of size entries that shares only the first commonSize with log.
func forkLog(log *logtest.Log, commonSize, size uint64) *logtest.Log {
	fork := log.Fork(commonSize)
	extendLog(fork, size, "rewritten")
	return fork
}

func openTestWitness(t *testing.T, name string, log *logtest.Log) *testWitness {
	w := &testWitness{t: t, registry: log.Country.GetRegistry()}
	w.options = ServiceOptions{
		Name: name, Signer: logtest.NewSigner(name), Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		GetRegistry: func(_ context.Context, country string) (*registry.State, error) {
			if country != w.registry.GetCountry() {
				return nil, entry.Errorf(entry.CodeUnknownCountry, "no country %s", country)
			}
			return w.registry, nil
		},
	}
	w.restart()
	t.Cleanup(func() { _ = w.service.Close() })
	return w
}

func (w *testWitness) restart() {
	if w.service != nil {
		_ = w.service.Close()
	}
	var err error
	if w.service, err = OpenService(w.options); err != nil {
		w.t.Fatal(err)
	}
	w.mux = http.NewServeMux()
	w.service.RegisterHandlers(w.mux)
}

func (w *testWitness) describe(serverURL string) entry.Witness {
	return entry.Witness{Name: w.options.Name, PublicKey: w.options.Signer.GetPublicKey(), URL: serverURL + servicePath}
}

func (w *testWitness) post(body []byte) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	w.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, servicePath+addCheckpointPath, bytes.NewReader(body)))
	return recorder
}

func (w *testWitness) requireStatus(body []byte, expected int) *httptest.ResponseRecorder {
	w.t.Helper()
	response := w.post(body)
	if response.Code != expected {
		w.t.Fatalf("status is %d (%s), expected %d for:\n%.600s", response.Code, response.Body, expected, body)
	}
	return response
}

func encodeSubmission(log *logtest.Log, oldSize uint64) []byte {
	submitted := request{oldSize: oldSize, head: log.GetHead()}
	if oldSize > 0 {
		submitted.consistencyPath = log.ProveConsistency(oldSize, log.GetPosition())
	}
	return submitted.encode()
}

func TestServiceCosignsExtensionsAndRefusesForksAfterRestart(t *testing.T) {
	log := newTestLog(t, 5)
	w := openTestWitness(t, "witness", log)
	w.requireStatus(encodeSubmission(log, 0), http.StatusOK)
	extendLog(log, 9, "original")
	w.requireStatus(encodeSubmission(log, 5), http.StatusOK)
	w.restart()

	response := w.requireStatus(encodeSubmission(log, 5), http.StatusConflict)
	if response.Body.String() != "9\n" || response.Header().Get("Content-Type") != sizeContentType {
		t.Errorf("response to a stale old size is %q with header %v", response.Body, response.Header())
	}
	w.requireStatus(encodeSubmission(forkLog(log, 6, 8), 0), http.StatusConflict)
	w.requireStatus(encodeSubmission(forkLog(log, 6, 9), 9), http.StatusUnprocessableEntity)
	w.requireStatus(encodeSubmission(forkLog(log, 6, 12), 9), http.StatusUnprocessableEntity)

	cosigned, err := proof.ParseHead(append(encodeHead(log.GetHead()), w.requireStatus(encodeSubmission(log, 9), http.StatusOK).Body.Bytes()...))
	if _, found := cosigned.FindCosignature(w.describe("")); err != nil || !found {
		t.Errorf("the response is not a valid cosignature: %v", err)
	}
}

func encodeHead(head proof.Head) []byte { return head.Encode() }

func TestServiceRefusesInvalidRequestsAndKeepsNoState(t *testing.T) {
	log := newTestLog(t, 5)
	w := openTestWitness(t, "witness", log)
	note := string(encodeHead(log.GetHead()))
	hashLine := strings.Repeat("A", 43) + "=\n"
	for body, expected := range map[string]int{
		"":                       http.StatusBadRequest,
		note:                     http.StatusBadRequest,
		"old 00\n\n" + note:      http.StatusBadRequest,
		"old 6\n\n" + note:       http.StatusBadRequest,
		"old 0\nAAAA\n\n" + note: http.StatusBadRequest,
		"old 1\n" + strings.Repeat(hashLine, 64) + "\n" + note:                         http.StatusBadRequest,
		"old 0\n\n" + note + strings.Repeat("x", maxRequestBytes):                      http.StatusBadRequest,
		"old 0\n" + hashLine + "\n" + note:                                             http.StatusUnprocessableEntity,
		"old 0\n\n" + strings.Replace(note, "\n5\n", "\n6\n", 1):                       http.StatusForbidden,
		"old 0\n\n" + string(encodeHead(log.SignHead(5, log.Country.NodeSigners[0]))):  http.StatusForbidden,
		"old 0\n\n" + strings.Replace(note, "chainlog/", "other/", 1):                  http.StatusNotFound,
		"old 0\n\n" + strings.Replace(note, string(log.Name), "be/anr", 1):             http.StatusNotFound,
		"old 0\n\n" + strings.Replace(note, log.ID.String(), entry.Hash{}.String(), 1): http.StatusNotFound,
	} {
		w.requireStatus([]byte(body), expected)
	}
	w.requireStatus(encodeSubmission(log, 0), http.StatusOK)
}

func TestServiceCosignsOnlyOneOfConcurrentForks(t *testing.T) {
	log := newTestLog(t, 5)
	w := openTestWitness(t, "witness", log)
	w.requireStatus(encodeSubmission(log, 0), http.StatusOK)
	var bodies [][]byte
	for i := range uint64(16) {
		fork := log.Fork(5)
		extendLog(fork, 6+i%4, fmt.Sprint("fork ", i))
		bodies = append(bodies, encodeSubmission(fork, 5))
	}
	var cosignedCount atomic.Int32
	var submissions sync.WaitGroup
	for _, body := range bodies {
		submissions.Go(func() {
			if w.post(body).Code == http.StatusOK {
				cosignedCount.Add(1)
			}
		})
	}
	submissions.Wait()
	if cosignedCount.Load() != 1 {
		t.Errorf("the witness cosigned %d forks, expected 1", cosignedCount.Load())
	}
}

func TestServiceRefusesAnotherGenesisFromRewrittenRegistry(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	rewritten := country.GetRegistry()
	log := country.CreateShard("nl/rtm")
	w := openTestWitness(t, "witness", log)
	w.requireStatus(encodeSubmission(log, 0), http.StatusOK)

	genesis, err := entry.Decode(log.GetRecord(1).Data)
	if err != nil {
		t.Fatal(err)
	}
	genesis.Genesis.Nonce[0]++
	genesis.Signatures = nil
	genesis.Sign(entry.Hash{}, country.AdminSigner)
	var changeErr *entry.Error
	if w.registry, changeErr = rewritten.ApplyChanges(2, []entry.Change{entry.CreateShard{Genesis: genesis.Encode(), Nodes: []uint16{1}}}); changeErr != nil {
		t.Fatal(changeErr)
	}
	shard, _ := w.registry.GetShard(log.Name)
	head := proof.Head{Origin: shard.Origin, Size: 7}
	head.Signatures = []proof.Signature{proof.SignHead(head, country.NodeSigners[0])}
	w.requireStatus(request{head: head}.encode(), http.StatusUnprocessableEntity)
}

func TestServiceCosignsNothingWithoutDurableState(t *testing.T) {
	log := newTestLog(t, 5)
	w := openTestWitness(t, "witness", log)
	if _, err := OpenService(w.options); err == nil {
		t.Error("a second service opened the directory")
	}
	w.requireStatus(encodeSubmission(log, 0), http.StatusOK)
	paths, _ := filepath.Glob(filepath.Join(w.options.Directory, "*.json"))
	if err := os.Truncate(paths[0], 20); err != nil {
		t.Fatal(err)
	}
	w.restart()
	w.requireStatus(encodeSubmission(log, 0), http.StatusInternalServerError)

	if err := os.RemoveAll(w.options.Directory); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		w.requireStatus(encodeSubmission(log, 0), http.StatusInternalServerError)
	}
}
