package readservice_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice/readtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/proof"
)

const eventCount = 600

// startFilledReplica returns a replica with eventCount events over 3 keys, and their writer.
func startFilledReplica(t *testing.T) (*readtest.Replica, *logtest.Writer) {
	replica := readtest.StartReplica(t)
	writer := replica.Log.AddWriter("writer", entry.PermissionAppend|entry.PermissionRead|entry.PermissionErase)
	for i := range eventCount {
		writer.AppendEvent("shipping", fmt.Sprint("key", i%3), fmt.Sprint("payload", i))
	}
	replica.Publish()
	return replica, writer
}

func newReadClient(t *testing.T, replica *readtest.Replica, signer *entry.Signer) apiconnect.ReadServiceClient {
	return transport.NewReadClient(transporttest.NewHTTPClient(t, signer, replica.Target), replica.Target.GetURL())
}

func TestPagesEndAtHeadOrCarryConsistencyProof(t *testing.T) {
	replica, writer := startFilledReplica(t)
	log, size := replica.Log, replica.Log.GetPosition()
	writer.AppendEvent("shipping", "unsigned", "no head covers this")
	replica.Apply()
	reads := newReadClient(t, replica, writer.Signers[0])
	for next := uint64(1); ; {
		response, err := reads.Read(t.Context(), connect.NewRequest(&api.ReadRequest{Shard: string(log.Name), FromPosition: next, MaxBytes: 20000}))
		if err != nil {
			t.Fatal(err)
		}
		page := response.Msg.Page
		if page.RecordCount == 0 {
			if next != size+1 {
				t.Fatalf("pages ended at position %d, expected the head at %d", next-1, size)
			}
			return
		}
		last := next + uint64(page.RecordCount) - 1
		expectedProof := transport.EncodeHashes(log.ProveConsistency(last, size))
		if !bytes.Equal(page.Records, log.EncodePage(next, last)) || !slices.EqualFunc(page.ConsistencyProof, expectedProof, bytes.Equal) {
			t.Fatalf("the page from %d to %d differs from the log", next, last)
		}
		next = last + 1
	}
}

func TestKeyHistoryIsPagedAndHidesErasedContent(t *testing.T) {
	replica, writer := startFilledReplica(t)
	writer.EraseKey("key1")
	replica.Publish()
	reads := newReadClient(t, replica, writer.Signers[0])
	keyHash := entry.HashKey(replica.Log.ID, []byte("key1"))
	request := &api.FindRecordsRequest{Shard: string(replica.Log.Name), Selector: &api.FindRecordsRequest_KeyHash{KeyHash: keyHash[:]}, Limit: 67, FromPosition: 1}
	recordCount := 0
	for request.FromPosition != 0 {
		response, err := reads.FindRecords(t.Context(), connect.NewRequest(request))
		if err != nil {
			t.Fatal(err)
		}
		for _, record := range response.Msg.Records {
			expected := replica.Log.ProveRecord(record.Position, replica.Log.GetPosition())
			if bytes.Contains(record.Entry, []byte("payload")) || entry.Hash(record.PreviousChainHash) != expected.PreviousChainHash ||
				!slices.EqualFunc(record.InclusionProof, transport.EncodeHashes(expected.InclusionPath), bytes.Equal) {
				t.Fatalf("the record at position %d has content or a wrong proof", record.Position)
			}
			recordCount++
		}
		request.FromPosition = response.Msg.NextPosition
	}
	if recordCount != eventCount/3+1 {
		t.Fatalf("got %d records, expected %d events and the tombstone", recordCount, eventCount/3)
	}
}

func TestSignedPositionListsCoverTheRangeWithoutGaps(t *testing.T) {
	replica, writer := startFilledReplica(t)
	log, reads := replica.Log, newReadClient(t, replica, writer.Signers[0])
	list := proof.PositionList{ShardID: log.ID, TreeSize: 500, Root: log.SignHead(500).Root, Selector: proof.Selector{KeyHash: entry.HashKey(log.ID, []byte("key1"))}}
	request := &api.FindPositionsRequest{
		Shard: string(log.Name), Selector: &api.FindPositionsRequest_KeyHash{KeyHash: list.Selector.KeyHash[:]}, ToPosition: list.TreeSize, Limit: 83,
	}
	var actual, expected []uint64
	for position := uint64(4); position <= list.TreeSize; position += 3 {
		expected = append(expected, position)
	}
	for request.FromPosition = 1; request.FromPosition <= list.TreeSize; request.FromPosition = list.LastPosition + 1 {
		response, err := reads.FindPositions(t.Context(), connect.NewRequest(request))
		if err != nil {
			t.Fatal(err)
		}
		list.FirstPosition, list.LastPosition, list.Positions = request.FromPosition, response.Msg.LastPosition, response.Msg.Positions
		signature := proof.ListSignature{PublicKey: replica.GetSigner().GetPublicKey(), Value: response.Msg.Signature}
		if list.CheckBounds() != nil || len(list.Positions) > int(request.Limit) || !signature.IsValidFor(list.ComputeDigest()) {
			t.Fatalf("list %+v exceeds its bounds or has an invalid signature", list)
		}
		actual = append(actual, list.Positions...)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("positions are %v, expected %v", actual, expected)
	}
	if _, err := reads.FindPositions(t.Context(), connect.NewRequest(request)); entry.GetCode(err) != entry.CodeInvalidArgument {
		t.Errorf("from_position above to_position gave error %v, expected %s", err, entry.CodeInvalidArgument)
	}
}

func TestRecordsNeedReadPermission(t *testing.T) {
	replica, _ := startFilledReplica(t)
	appender := replica.Log.AddWriter("appender", entry.PermissionAppend)
	replica.Publish()
	reads, shard, ctx := newReadClient(t, replica, appender.Signers[0]), string(replica.Log.Name), t.Context()
	errs := map[string]error{}
	_, errs["Read"] = reads.Read(ctx, connect.NewRequest(&api.ReadRequest{Shard: shard}))
	_, errs["GetRecords"] = reads.GetRecords(ctx, connect.NewRequest(&api.GetRecordsRequest{Shard: shard, Positions: []uint64{5}}))
	_, errs["FindRecords"] = reads.FindRecords(ctx, connect.NewRequest(&api.FindRecordsRequest{Shard: shard}))
	_, errs["FindPositions"] = reads.FindPositions(ctx, connect.NewRequest(&api.FindPositionsRequest{Shard: shard}))
	_, errs["GetCheckpoint"] = reads.GetCheckpoint(ctx, connect.NewRequest(&api.GetCheckpointRequest{Shard: shard}))
	_, errs["CheckReadPermission"] = reads.CheckReadPermission(ctx, connect.NewRequest(&api.CheckReadPermissionRequest{Shard: shard}))
	for method, err := range errs {
		if entry.GetCode(err) != entry.CodePermissionDenied {
			t.Errorf("%s: got error %v, expected %s", method, err, entry.CodePermissionDenied)
		}
	}
	if _, err := reads.GetHead(ctx, connect.NewRequest(&api.GetHeadRequest{Shard: shard})); err != nil {
		t.Errorf("GetHead is public, but failed: %v", err)
	}
}

func TestHeadWaitsForMinimumPosition(t *testing.T) {
	replica, writer := startFilledReplica(t)
	reads := newReadClient(t, replica, writer.Signers[0])
	request := &api.GetHeadRequest{Shard: string(replica.Log.Name), MinPosition: writer.AppendEvent("shipping", "late", "")}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := reads.GetHead(ctx, connect.NewRequest(request)); err == nil {
		t.Fatal("GetHead answered below the minimum position")
	}
	go replica.Publish()
	response, err := reads.GetHead(t.Context(), connect.NewRequest(request))
	if err != nil {
		t.Fatal(err)
	}
	if head, err := proof.ParseHead(response.Msg.Head); err != nil || head.Size != request.MinPosition {
		t.Fatalf("got a head of size %d and error %v, expected size %d", head.Size, err, request.MinPosition)
	}
}

func TestHeadWaitsOnlyWhileItHasTheKnownRoot(t *testing.T) {
	replica, writer := startFilledReplica(t)
	reads, known := newReadClient(t, replica, writer.Signers[0]), replica.Log.GetHead()
	fetchSize := func(knownRoot entry.Hash, timeout time.Duration) uint64 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		response, err := reads.GetHead(ctx, connect.NewRequest(&api.GetHeadRequest{Shard: string(replica.Log.Name), KnownRoot: knownRoot[:]}))
		if err != nil {
			return 0
		}
		head, _ := proof.ParseHead(response.Msg.Head)
		return head.Size
	}
	if size := fetchSize(entry.Hash{1}, time.Minute); size != known.Size {
		t.Fatalf("for another root, got size %d, expected %d", size, known.Size)
	}
	if size := fetchSize(known.Root, 50*time.Millisecond); size != 0 {
		t.Fatalf("for the head's own root, got size %d, expected a timeout", size)
	}
	position := writer.AppendEvent("shipping", "late", "")
	time.AfterFunc(50*time.Millisecond, replica.Publish)
	if size := fetchSize(known.Root, time.Minute); size != position {
		t.Fatalf("after an append, got size %d, expected %d", size, position)
	}
}

func TestTilesHoldOnlyHashesUnderTheHead(t *testing.T) {
	replica, _ := startFilledReplica(t)
	client := transport.NewHTTPClient(nil, replica.Target)
	defer client.CloseIdleConnections()
	chainHash := replica.Log.GetChainHash(513)
	leafHash, head := proof.HashLeaf(chainHash[:]), replica.Log.GetHead()
	subtree, _ := replica.Log.ReadSubtree(8, 0)
	for path, expected := range map[string][]byte{
		"checkpoint":                          head.Encode(),
		"tile/0/002.p/1":                      leafHash[:],
		"tile/1/000.p/1":                      subtree[:],
		"tile/entries/002.p/1":                append([]byte{0, 32}, chainHash[:]...),
		"tile/0/002":                          nil,
		"tile/1/000.p/3":                      nil,
		"tile/63/000":                         nil,
		"tile/data/000":                       nil,
		"tile/0/x999/x999/x999/x999/x999/999": nil,
	} {
		response, err := client.Get(replica.Target.GetURL() + "/tiles/" + string(replica.Log.Name) + "/" + path)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || (expected == nil) != (response.StatusCode == http.StatusNotFound) || (expected != nil && !bytes.Equal(body, expected)) {
			t.Errorf("%s: got status %d, body %q and error %v", path, response.StatusCode, body, err)
		}
	}
}
