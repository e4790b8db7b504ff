package recorder

import (
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// PinnedWriter appends to one node whoever leads, and never retries. A client.Writer leaves a
// deposed leader at once, and so cannot show what that node would acknowledge.
type PinnedWriter struct {
	shard       *Shard
	description *history.Writer
	signer      *entry.Signer
	grant       uint64
	conn        *transport.Conn
	sender      taskGroup
	receiver    sync.WaitGroup

	mutex sync.Mutex
	// pending holds the unanswered entries by number.
	pending map[uint64]pinnedEntry
}

type pinnedEntry struct {
	sendTime int64
	data     []byte
}

// ConnectPinnedWriter opens an append stream to a node under a new grant. Start and Stop must follow.
func (s *Shard) ConnectPinnedWriter(ctx context.Context, nodeName string) (*PinnedWriter, error) {
	keyClient, grant, err := s.grantNewKey(ctx)
	if err != nil {
		return nil, err
	}
	endpoint, err := s.client.GetEndpoint(ctx, s.Name.GetCountry(), nodeName)
	if err != nil {
		return nil, err
	}
	target := transport.Target{Address: endpoint.Node.Address, PublicKey: endpoint.Node.PublicKey}
	conn, err := transport.Dial(ctx, keyClient.GetCertificate(), target, transport.ProtocolAppend)
	if err != nil {
		return nil, err
	}
	return &PinnedWriter{shard: s, signer: keyClient.GetSigner(), grant: grant, conn: conn, pending: map[uint64]pinnedEntry{}}, nil
}

// Start begins to append rate entries a second.
func (w *PinnedWriter) Start(rate, payloadBytes int) {
	s := w.shard
	w.description = s.registerWriter(history.Writer{KeyCount: rate, PayloadBytes: payloadBytes})
	w.sender.ctx, w.sender.cancel = context.WithCancel(context.Background())
	w.receiver.Go(w.receiveResults)
	w.sender.Go(func() {
		callAtRate(w.sender.ctx, float64(rate), func(number uint64) bool {
			e := entry.Entry{Kind: entry.KindEvents, Grant: w.grant, Sequence: number + 1, Events: buildEvents(w.description, number)}
			e.Sign(s.id, w.signer)
			w.mutex.Lock()
			w.pending[number] = pinnedEntry{s.GetTime(), e.Encode()}
			w.mutex.Unlock()
			request := &api.AppendRequest{Shard: string(s.Name), FirstId: number, Entries: [][]byte{e.Encode()}}
			return w.conn.WriteMessage(transport.FrameAppendRequest, request) == nil
		})
	})
}

// receiveResults returns when the connection ends, and records the unanswered entries as unknown.
func (w *PinnedWriter) receiveResults() {
	for {
		var response api.AppendResponse
		if w.conn.ReadMessage(transport.FrameAppendResponse, &response) != nil {
			break
		}
		var chainHash spec.Hash
		for _, answer := range response.Results {
			result := history.Result{Outcome: history.Unknown, Code: answer.GetError().GetCode(), Position: answer.Position}
			switch answer.Outcome {
			case api.Outcome_OUTCOME_SAVED:
				copy(chainHash[:], answer.PreviousChainHash)
				chainHash = w.computeChainHash(chainHash, answer)
				result.Outcome, result.ChainHash = history.Saved, chainHash
			case api.Outcome_OUTCOME_REFUSED:
				result.Outcome = history.Refused
			}
			w.completeEntry(answer.Id, result)
		}
	}
	w.conn.Close()
	w.sender.stopTasks()
	for number := range w.pending {
		w.completeEntry(number, history.Result{Outcome: history.Unknown})
	}
	w.shard.closeWriter(w.description)
}

// computeChainHash returns the zero hash, which no log has, for an answer to no pending entry.
func (w *PinnedWriter) computeChainHash(previous spec.Hash, answer *api.AppendResult) spec.Hash {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sent, err := spec.DecodeEntry(w.shard.id, w.pending[answer.Id].data)
	if err != nil {
		return spec.Hash{}
	}
	return sent.ComputeChainHash(previous, answer.Position, answer.Timestamp)
}

func (w *PinnedWriter) completeEntry(number uint64, result history.Result) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.shard.recordAppend(w.description, number, w.pending[number].sendTime, result)
	delete(w.pending, number)
}

// CountPending returns the number of entries that were sent and have no result.
func (w *PinnedWriter) CountPending() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.pending)
}

// Stop stops sending, and waits for the remaining answers until ctx or the connection ends.
func (w *PinnedWriter) Stop(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { w.conn.Close() })()
	w.sender.stopTasks()
	_ = wait.PollUntil(ctx, pollInterval, func() bool { return w.CountPending() == 0 }) // Entries that remain have an unknown outcome.
	w.conn.Close()
	w.receiver.Wait()
}
