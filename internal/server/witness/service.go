package witness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ServiceOptions configures a Service.
type ServiceOptions struct {
	// Name is the key name in the cosignatures of Signer.
	Name   string
	Signer *entry.Signer
	// Directory holds the last cosigned head of each shard. Nothing can recompute them.
	Directory string
	// GetRegistry returns a verified registry, or CodeUnknownCountry for one that is not witnessed.
	GetRegistry func(ctx context.Context, country string) (*registry.State, error)
	Logger      *slog.Logger
}

// Service is a witness. It cosigns a head only if a majority of the shard's replicas signed it
// and it extends the last head that the Service cosigned for that shard.
type Service struct {
	options ServiceOptions
	lock    *os.File
	// states maps a file's path to its *shardState. Only a verified head adds one.
	states sync.Map
}

// statusError is a refusal with its HTTP status.
type statusError struct {
	status int
	error
}

// sizeError reports that the request's old size is not that of the last cosigned head.
type sizeError struct{ knownSize uint64 }

func (e sizeError) Error() string {
	return fmt.Sprintf("the witness last cosigned a head of size %d", e.knownSize)
}

// OpenService creates and locks options.Directory. Close releases it.
func OpenService(options ServiceOptions) (*Service, error) {
	if err := fileutil.CreateDirectory(options.Directory); err != nil {
		return nil, err
	}
	lock, err := fileutil.Lock(filepath.Join(options.Directory, "lock"))
	if err != nil {
		return nil, err
	}
	return &Service{options: options, lock: lock}, nil
}

// Close releases the directory. No request may be in progress.
func (s *Service) Close() error { return s.lock.Close() }

// RegisterHandlers adds the endpoint under the URL of DescribeNode. It is public.
func (s *Service) RegisterHandlers(mux *http.ServeMux) {
	mux.HandleFunc("POST "+servicePath+addCheckpointPath, s.serveAddCheckpoint)
}

func (s *Service) serveAddCheckpoint(writer http.ResponseWriter, httpRequest *http.Request) {
	// Every server of net/http supports deadlines, and a failed write means that the client is gone.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(requestTimeout))
	cosignature, err := s.addCheckpoint(httpRequest.Context(), http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes))
	if err == nil {
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = writer.Write(cosignature.AppendLine(nil))
	} else if mismatch, found := errors.AsType[sizeError](err); found {
		writer.Header().Set("Content-Type", sizeContentType)
		writer.WriteHeader(http.StatusConflict)
		fmt.Fprintf(writer, "%d\n", mismatch.knownSize)
	} else if refusal, found := errors.AsType[statusError](err); found {
		http.Error(writer, refusal.Error(), refusal.status)
	} else {
		s.options.Logger.Error("the witness cannot use its state or its key", "error", err)
		http.Error(writer, "the witness cannot use its state or its key; see its log", http.StatusInternalServerError)
	}
}

func (s *Service) addCheckpoint(ctx context.Context, body io.Reader) (proof.Signature, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return proof.Signature{}, statusError{http.StatusBadRequest, err}
	}
	submitted, err := decodeRequest(data)
	if err != nil {
		return proof.Signature{}, statusError{http.StatusBadRequest, err}
	}
	state, err := s.authenticateHead(ctx, submitted.head)
	if err == nil {
		err = s.advanceState(state, submitted)
	}
	if err != nil {
		return proof.Signature{}, err
	}
	return proof.TryCosignHead(submitted.head, s.options.Name, s.options.Signer, uint64(time.Now().Unix()))
}

// authenticateHead verifies head against its country's registry, and returns its shard's state.
func (s *Service) authenticateHead(ctx context.Context, head proof.Head) (*shardState, error) {
	name, shardID, err := proof.ParseOrigin(head.Origin)
	if err != nil {
		return nil, statusError{http.StatusNotFound, err}
	}
	countryRegistry, err := s.options.GetRegistry(ctx, name.GetCountry())
	if entry.GetCode(err) == entry.CodeUnknownCountry {
		return nil, statusError{http.StatusNotFound, fmt.Errorf("this witness is not configured for country %s", name.GetCountry())}
	} else if err != nil {
		return nil, statusError{http.StatusServiceUnavailable, err}
	}
	shard, found := countryRegistry.GetShard(name)
	if !found || shard.ID != shardID {
		return nil, statusError{http.StatusNotFound, fmt.Errorf("%s does not list %s", countryRegistry.GetName(), head.Origin)}
	}
	if err := countryRegistry.VerifyHead(name, head); err != nil {
		return nil, statusError{http.StatusForbidden, err}
	}
	// VerifyHead ignores an invalid signature beside a valid majority, which a witness may not.
	for _, set := range shard.ReplicaSets {
		if set.Covers(head.Size) && head.HasInvalidSignature(countryRegistry.ListReplicaKeys(set)) {
			return nil, statusError{http.StatusForbidden, fmt.Errorf("the head has an invalid signature of a replica of %s", name)}
		}
	}
	// The state belongs to the shard's name and not to its origin. Otherwise a rewritten registry
	// could give the shard another genesis, and with it an empty state.
	pinned, _ := countryRegistry.GetShard(countryRegistry.GetName())
	path := filepath.Join(s.options.Directory, fmt.Sprintf("%s-%s.json", pinned.ID, url.PathEscape(string(name))))
	state, _ := s.states.LoadOrStore(path, &shardState{path: path})
	return state.(*shardState), nil
}

// advanceState makes the submitted head the shard's durable latest one, if it extends that.
func (s *Service) advanceState(state *shardState, submitted request) error {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if err := state.load(); err != nil {
		return err
	}
	known, head := state.head, submitted.head
	if known.Size > 0 && (head.Origin != known.Origin || head.Size == known.Size && head.Root != known.Root) {
		// Anyone can cause the other refusals with a public head, but only the replicas can cause this one.
		if !state.hasLoggedFork {
			state.hasLoggedFork = true
			s.options.Logger.Error("a witnessed shard signed two histories", "cosigned_head", string(known.Encode()), "submitted_head", string(head.Encode()))
		}
		return statusError{http.StatusUnprocessableEntity, fmt.Errorf("the head conflicts with the cosigned head of size %d", known.Size)}
	}
	if submitted.oldSize != known.Size {
		return sizeError{known.Size}
	}
	isConsistent := len(submitted.consistencyPath) == 0
	if known.Size > 0 {
		isConsistent = proof.CheckConsistency(submitted.consistencyPath, known.Size, known.Root, head.Size, head.Root) == nil
	}
	if !isConsistent {
		return statusError{http.StatusUnprocessableEntity, fmt.Errorf("the proof does not lead from the cosigned head of size %d to size %d", known.Size, head.Size)}
	}
	if head.Size == known.Size {
		return nil
	}
	return state.save(head)
}
