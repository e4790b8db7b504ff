package client

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ownPollInterval is the least time between two searches of a follower that is current. A busy shard has a head every millisecond.
const ownPollInterval = 50 * time.Millisecond

// OwnReader reads a shard with entry.PermissionReadOwn: the entries that were signed under the key's grants with that
// permission, their renewals, and the descendants of those. Each is proved into a signed head. A majority of the replicas
// confirms that none is omitted and that each stub is erased, since the key gets no tombstone. Records have their Subject
// and Issuers, but not LacksHoldPermission. If the key has a Pin for the shard, only its accepted grants count.
// It is safe for concurrent use.
type OwnReader struct {
	client *Client
	shard  entry.ShardName
	grants GrantCache
}

// NewOwnReader returns the reader of the entries of c's key in shard.
func NewOwnReader(c *Client, shard entry.ShardName) *OwnReader {
	return &OwnReader{client: c, shard: shard}
}

// OwnRange selects the positions that OwnReader.ReadBatches searches.
type OwnRange struct {
	// From is the first position. After replaces it, and fails with entry.CodeChainMismatch if a restore has lost that record.
	From  uint64
	After Cursor
	// To is the last position. With 0, the read covers every entry acknowledged before the call, or with Follow it never ends.
	To uint64
	// Follow waits for new entries, and outlasts outages.
	Follow bool
}

// OwnBatch is a part of a read.
type OwnBatch struct {
	// Records is empty if the batch only advances Cursor.
	Records []Record
	// Cursor is the OwnRange.After that resumes the read. It can be at another writer's entry, and is zero until a position has been searched.
	Cursor Cursor
}

// ReadBatches yields the key's entries in order of position. An error ends the sequence.
func (r *OwnReader) ReadBatches(ctx context.Context, selected OwnRange) iter.Seq2[OwnBatch, error] {
	return func(yield func(OwnBatch, error) bool) {
		search := ownSearch{OwnReader: r, cursor: selected.After, hasChainHash: selected.After.Position != 0, yield: func(batch OwnBatch) bool { return yield(batch, nil) }}
		if selected.After.Position == 0 {
			search.cursor.Position = max(selected.From, 1) - 1
		}
		if selected.To == 0 {
			selected.To = math.MaxUint64
		}
		err := search.readToConfirmedHead(ctx, selected.To)
		if selected.Follow {
			err = search.followHeads(ctx, selected.To, err)
		}
		if err != nil {
			yield(OwnBatch{}, err)
		}
	}
}

// FindFirstPosition is the function of that name for the key's entries: those before the result are before minTime, and no later one is.
func (r *OwnReader) FindFirstPosition(ctx context.Context, minTime time.Time, lastPosition uint64) (uint64, error) {
	low, high := uint64(entry.GenesisPosition), lastPosition+1
	for search := (ownSearch{OwnReader: r}); low < high; {
		middle := low + (high-low)/2
		list, err := search.fetchList(ctx, middle, high-1, 1)
		if err != nil {
			return 0, err
		}
		records, err := r.client.getRecords(ctx, r.shard, list.GetPositions(), false)
		if err != nil {
			return 0, err
		}
		if len(records) > 0 && time.UnixMicro(records[0].Timestamp).Before(minTime) {
			low = records[0].Position + 1
		} else {
			high = middle
		}
	}
	return low, nil
}

// ReadOwnHistory is Client.ReadMergedHistory for the entries of an OwnReader. It finds an unlisted spelling only if keys has it.
func ReadOwnHistory(ctx context.Context, c *Client, queries map[entry.ShardName]Query, keys ...string) iter.Seq2[HistoryEvent, error] {
	ownQueries := map[entry.ShardName]Query{}
	for shard, query := range queries {
		query.isOwn = true
		ownQueries[shard] = query
	}
	return mergeHistories(ctx, c, ownQueries, func(shard entry.ShardName) ([]string, error) {
		for _, key := range keys {
			if err := epcis.CheckQueryKey(key); err != nil {
				return nil, err
			}
		}
		spellings, err := listDerivedSpellings(ctx, c, shard, keys)
		return slices.Compact(slices.Sorted(slices.Values(append(spellings, keys...)))), err
	})
}

// findRecords is Client.FindRecords for a query by key.
func (r *OwnReader) findRecords(ctx context.Context, query Query) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		scope, err := r.client.resolveQuery(ctx, r.shard, query)
		search := ownSearch{OwnReader: r, keyHashes: encodeKeyHashes(scope.Selector), allowsIncomplete: query.AllowIncomplete, cursor: Cursor{Position: scope.FirstPosition - 1}}
		search.yield = func(batch OwnBatch) bool {
			return !slices.ContainsFunc(batch.Records, func(record Record) bool { return !yield(record, nil) })
		}
		if err == nil {
			err = search.readTo(ctx, scope.TreeSize)
		}
		if err != nil {
			yield(Record{}, err)
		}
	}
}

// ownSearch is the state of one read.
type ownSearch struct {
	*OwnReader
	keyHashes        []byte
	allowsIncomplete bool
	// cursor is the last position that was searched. Before the first batch it may lack its chain hash.
	cursor       Cursor
	hasChainHash bool
	yield        func(OwnBatch) bool
	isStopped    bool
}

// readToConfirmedHead reads up to lastPosition, or to a head that covers every entry acknowledged before the call.
func (s *ownSearch) readToConfirmedHead(ctx context.Context, lastPosition uint64) error {
	head, err := s.client.GetConfirmedHead(ctx, s.shard, 0)
	if err != nil {
		return err
	}
	if lastPosition = min(lastPosition, head.Size); s.cursor.Position < lastPosition {
		return s.readTo(ctx, lastPosition)
	}
	// With nothing to read, an empty search checks the permission.
	if _, err := s.fetchList(ctx, head.Size, head.Size, 1); err != nil {
		return err
	}
	if !s.hasChainHash {
		s.isStopped = !s.yield(OwnBatch{})
		return nil
	}
	if err = s.client.CheckCursor(ctx, s.shard, s.cursor); err == nil {
		s.isStopped = !s.yield(OwnBatch{Cursor: s.cursor})
	}
	return err
}

// followHeads continues after a read whose result was err.
func (s *ownSearch) followHeads(ctx context.Context, lastPosition uint64, err error) error {
	var backoff retry.Backoff
	for !s.isStopped && (err != nil || s.cursor.Position < lastPosition) {
		delay := ownPollInterval
		if err == nil {
			backoff = retry.Backoff{}
		} else if delay = backoff.GetNextDelay(entry.AsError(err)); !retry.IsRetriable(entry.GetCode(err)) {
			return err
		}
		if !wait.Sleep(ctx, delay) {
			return getContextError(ctx)
		}
		var head proof.Head
		head, err = CallReplicas(ctx, s.client, s.shard, func(ctx context.Context, endpoint Endpoint) (proof.Head, error) {
			head, _, err := s.client.fetchHead(ctx, endpoint, s.shard, s.cursor.Position+1, false)
			return head, err
		})
		if err == nil {
			err = s.readTo(ctx, min(head.Size, lastPosition))
		} else {
			// The shard is idle, unreachable, or shorter than the cursor since a restore.
			err = s.readToConfirmedHead(ctx, lastPosition)
		}
	}
	return nil
}

// readTo yields the entries after s.cursor up to lastPosition, which a head covers.
func (s *ownSearch) readTo(ctx context.Context, lastPosition uint64) error {
	// The first list is short, because many callers need only the first entries.
	for limit := uint32(maxRequestPositions); !s.isStopped && s.cursor.Position < lastPosition; limit = proof.MaxListPositions {
		list, err := s.fetchList(ctx, s.cursor.Position+1, lastPosition, limit)
		if err != nil {
			return err
		}
		if s.hasChainHash && s.cursor.ChainHash != entry.Hash(list.GetPreviousChainHash()) {
			return newCursorError(s.shard, s.cursor)
		}
		for positions, isLast := list.GetPositions(), false; !isLast && !s.isStopped; {
			records, err := s.fetchRecords(ctx, positions, lastPosition)
			if err != nil {
				return err
			}
			positions = positions[len(records):]
			if isLast = len(positions) == 0; isLast && len(list.GetPositions()) < int(limit) {
				s.cursor = Cursor{Position: lastPosition, ChainHash: entry.Hash(list.GetLastChainHash())}
			} else {
				s.cursor = Cursor{Position: records[len(records)-1].Position, ChainHash: records[len(records)-1].ChainHash}
			}
			s.hasChainHash, s.isStopped = true, !s.yield(OwnBatch{Records: records, Cursor: s.cursor})
		}
	}
	return nil
}

// callMajorityOrAny is callMajority, or with allowsIncomplete CallReplicas.
func callMajorityOrAny[T any](ctx context.Context, s *ownSearch, call func(context.Context, Endpoint) (T, error), isEqual func(a, b T) bool) ([]T, error) {
	if !s.allowsIncomplete {
		return callMajority(ctx, s.client, s.shard, call, isEqual)
	}
	result, err := CallReplicas(ctx, s.client, s.shard, call)
	return []T{result}, err
}

// listPinnedGrants returns the key's accepted live grants with read-own, or nil if it has no pin for the shard.
// Any issuer can rotate a grant to the key, and so add the entries under that grant to those that the key may read.
func (s *ownSearch) listPinnedGrants(ctx context.Context) (positions []uint64, _ error) {
	if s.client.signer == nil {
		return nil, nil
	}
	key := s.client.signer.GetPublicKey()
	route, err := s.client.cluster.resolveShard(ctx, s.shard)
	if err != nil || len(s.client.listPins(route.state, s.shard, key)) == 0 {
		return nil, err
	}
	getState := s.client.getAgreedGrants
	if s.allowsIncomplete {
		getState = s.client.queryWriterState
	}
	state, err := getState(ctx, s.shard, stateQuery{publicKey: key})
	if err != nil {
		return nil, err
	}
	for _, grant := range state.listDelegatedGrants() {
		if grant.Permissions.Contains(entry.PermissionReadOwn) {
			positions = append(positions, grant.Position)
		}
	}
	if len(positions) == 0 {
		return nil, entry.Errorf(entry.CodePermissionDenied, "key %s has no live grant with read-own in shard %s that matches its pins; see 'chainlog accept --help'", key, s.shard)
	}
	return positions, nil
}

// fetchList returns the first limit positions in [from, to], with chain hashes of the right length.
func (s *ownSearch) fetchList(ctx context.Context, from, to uint64, limit uint32) (list *api.FindOwnPositionsResponse, _ error) {
	grants, err := s.listPinnedGrants(ctx)
	for err == nil {
		if list, err = s.fetchListOfGrants(ctx, grants, from, to, limit); len(grants) == 0 || entry.GetCode(err) != entry.CodePermissionDenied {
			break
		}
		// One of the grants may have ended since it was listed.
		if current, listErr := s.listPinnedGrants(ctx); listErr != nil || !slices.Equal(current, grants) {
			grants, err = current, listErr
		}
	}
	return list, err
}

// fetchListOfGrants is fetchList for a result of listPinnedGrants.
func (s *ownSearch) fetchListOfGrants(ctx context.Context, grants []uint64, from, to uint64, limit uint32) (*api.FindOwnPositionsResponse, error) {
	request := &api.FindOwnPositionsRequest{Shard: string(s.shard), KeyHashes: s.keyHashes, FromPosition: from, ToPosition: to, Limit: limit, Grants: grants}
	agreed, err := callMajorityOrAny(ctx, s, func(ctx context.Context, endpoint Endpoint) (*api.FindOwnPositionsResponse, error) {
		response, err := transport.Call(ctx, endpoint.newReadService().FindOwnPositions, request)
		if err != nil {
			return nil, err
		}
		list := proof.PositionList{TreeSize: to, FirstPosition: from, LastPosition: to, Positions: response.GetPositions()}
		if list.CheckBounds() != nil || len(response.GetPreviousChainHash()) != len(entry.Hash{}) || len(response.GetLastChainHash()) != len(entry.Hash{}) {
			return nil, entry.Errorf(entry.CodeInvalidProof, "node %s sent a malformed list of the positions from %d to %d", endpoint.Node.Name, from, to)
		}
		// The replica set whose majority counts may have changed.
		_, err = s.client.cluster.getRegistryForHead(ctx, s.shard, response.GetRegistryPosition())
		return response, err
	}, func(a, b *api.FindOwnPositionsResponse) bool {
		return slices.Equal(a.GetPositions(), b.GetPositions()) &&
			slices.Equal(a.GetPreviousChainHash(), b.GetPreviousChainHash()) && slices.Equal(a.GetLastChainHash(), b.GetLastChainHash())
	})
	if err != nil {
		return nil, err
	}
	return agreed[0], nil
}

// fetchRecords returns the described records at a prefix of positions, which is empty only if positions is.
// They reflect the tombstones up to minPosition.
func (s *ownSearch) fetchRecords(ctx context.Context, positions []uint64, minPosition uint64) ([]Record, error) {
	if len(positions) == 0 {
		return nil, nil
	}
	fetchPart := func(ctx context.Context, endpoint Endpoint) ([]Record, error) {
		records, _, err := fetchRecordsFrom(ctx, s.client, endpoint, s.shard, positions, minPosition)
		return records, err
	}
	records, err := CallReplicas(ctx, s.client, s.shard, fetchPart)
	if err == nil && slices.ContainsFunc(records, func(record Record) bool { return record.Entry.HasStubs() }) {
		agreed, err := callMajorityOrAny(ctx, s, fetchPart, haveSameStubs)
		if err != nil {
			return nil, err
		}
		records = slices.Clone(slices.MinFunc(agreed, func(a, b []Record) int { return len(a) - len(b) }))
	}
	grants := make([]uint64, len(records))
	for i, record := range records {
		if grants[i] = record.Entry.Grant; record.Rejected != nil {
			return nil, entry.Errorf(entry.CodeInvalidProof, "the listed record at position %d is invalid: %v", record.Position, record.Rejected)
		}
	}
	if err == nil {
		err = s.grants.loadGrants(ctx, s.client, s.shard, grants)
	}
	if err != nil {
		return nil, err
	}
	for i := range records {
		s.grants.setSigner(&records[i])
	}
	return records, nil
}

// haveSameStubs reports whether two answers have the same records and lack the same events' bodies, up to the end of the shorter one.
func haveSameStubs(a, b []Record) bool {
	count := min(len(a), len(b))
	return slices.EqualFunc(a[:count], b[:count], func(a, b Record) bool {
		return a.ChainHash == b.ChainHash && slices.EqualFunc(a.Entry.Events, b.Entry.Events, func(a, b entry.Event) bool { return a.IsStub() == b.IsStub() })
	})
}
