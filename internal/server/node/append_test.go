package node

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/commit"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func requireRefusal(t *testing.T, result *api.AppendResult, expected entry.Code) {
	t.Helper()
	if result.Outcome != api.Outcome_OUTCOME_REFUSED || result.Error.GetCode() != string(expected) {
		t.Fatalf("result is %v, expected a refusal with code %s", result, expected)
	}
}

// readStreamResponse returns the next response with the chain hashes that it implies. entries[i] has id firstID+i.
func (w *testWriter) readStreamResponse(t *testing.T, conn *transport.Conn, firstID uint64, entries [][]byte) *api.AppendResponse {
	t.Helper()
	var response api.AppendResponse
	testutil.RequireNoError(t, conn.ReadMessage(transport.FrameAppendResponse, &response))
	var previous entry.Hash
	for _, result := range response.Results {
		if result.Outcome == api.Outcome_OUTCOME_SAVED {
			sent := requireValue(entry.Decode(entries[result.Id-firstID]))(t)
			copy(previous[:], result.PreviousChainHash)
			previous = entry.ComputeChainHash(previous, result.Position, result.Timestamp, sent.ComputeDigest(w.shardID), sent.Signatures)
			result.ChainHash = bytes.Clone(previous[:])
		}
	}
	return &response
}

func TestConcurrentWritersShareOneOrderOnEveryReplica(t *testing.T) {
	c := startCluster(t, 3, nil)
	var writers []*testWriter
	var workers sync.WaitGroup
	for range 4 {
		writer := c.writers[testShard].delegate(entry.PermissionAppend)
		writers = append(writers, writer)
		workers.Go(func() {
			for range 5 {
				if err := writer.appendEvents(10); err != nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Wait()
	var positions []uint64
	for _, writer := range writers {
		for _, receipt := range writer.receipts {
			positions = append(positions, receipt.Position)
		}
	}
	if slices.Sort(positions); len(slices.Compact(positions)) != 200 {
		t.Fatalf("200 entries got %d distinct positions", len(slices.Compact(positions)))
	}
	c.checkReceipts(c.nodes, writers...)
}

func TestInvalidEntriesAreRefusedBesideValidOnes(t *testing.T) {
	c := startCluster(t, 1, nil)
	admin := c.writers[testShard]
	unauthorized := &testWriter{shardID: admin.shardID, signer: entry.GenerateSigner(), grant: 99}
	forged := (&testWriter{shardID: admin.shardID, signer: c.admin, grant: admin.grant, stream: 1}).signEntry(newEventEntry("key", "original"))
	afterGap := &testWriter{shardID: admin.shardID, signer: c.admin, grant: admin.grant, stream: 2, sequence: 5}
	results := requireValue(sendEntries(c.nodes[0], testShard,
		admin.signEntry(newEventEntry("first", "")),
		[]byte("not an entry"),
		bytes.Replace(forged, []byte("original"), []byte("modified"), 1),
		unauthorized.signEntry(newEventEntry("key", "")),
		afterGap.signEntry(newEventEntry("key", "")),
		admin.signEntry(newEventEntry("key", strings.Repeat("x", 2<<20))),
	))(t)
	if results[0].Outcome != api.Outcome_OUTCOME_SAVED || results[0].Position != 2 {
		t.Fatalf("the valid entry has result %v, expected position 2", results[0])
	}
	for i, code := range []entry.Code{
		entry.CodeMalformedEntry, entry.CodeInvalidSignature, entry.CodeUnknownGrant, entry.CodeSequenceGap, entry.CodeEntryTooLarge,
	} {
		requireRefusal(t, results[i+1], code)
	}
	if position := c.nodes[0].getStatus(testShard).Position; position != 2 {
		t.Fatalf("the shard is at position %d, expected 2", position)
	}
	for name, code := range map[entry.ShardName]entry.Code{"nl/ams": entry.CodeUnknownShard, "de/ham": entry.CodeWrongCountry, "?": entry.CodeInvalidArgument} {
		_, err := sendEntries(c.nodes[0], name, forged)
		testutil.RequireCode(t, err, code)
	}
	_, err := sendEntries(c.nodes[0], testShard, make([][]byte, commit.MaxRequestEntries+1)...)
	testutil.RequireCode(t, err, entry.CodeLimitExceeded)
}

func TestResentEntryGetsItsOriginalReceiptAfterRevocationErasureAndRestart(t *testing.T) {
	c := startCluster(t, 3, nil)
	admin := c.writers[testShard]
	writer := admin.delegate(entry.PermissionAppend)
	data := writer.signEntry(newEventEntry("parcel", "content"))
	original := requireValue(writer.sendUntilSaved(data))(t)[0]
	admin.appendEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: writer.grant}})
	admin.eraseKey("parcel")
	c.stopNodes(c.nodes...)
	c.startNodes(c.nodes...)
	if resent := requireValue(writer.sendUntilSaved(data))(t)[0]; !proto.Equal(resent, original) {
		t.Fatalf("the resent entry has result %v, expected %v", resent, original)
	}
	leader, _ := c.findLeader()
	writer.sequence = 0
	requireRefusal(t, requireValue(sendEntries(leader, testShard, writer.signEntry(newEventEntry("parcel", "other"))))(t)[0], entry.CodeSequenceConflict)
	requireRefusal(t, requireValue(sendEntries(leader, testShard, writer.signEntry(newEventEntry("parcel", "later"))))(t)[0], entry.CodeGrantRevoked)
}

func TestStreamAnswersPipelinedRequestsAndFollowersTakeAppends(t *testing.T) {
	c := startCluster(t, 3, nil)
	leader, followers := c.findLeader()
	writer, conn := c.writers[testShard], openAppendStream(t, leader)
	const requestCount = 50
	var entries [][]byte
	for id := range uint64(requestCount) {
		entries = append(entries, writer.signEntry(newEventEntry("key", "")))
		request := &api.AppendRequest{Shard: "NLRTM", FirstId: id, Entries: entries[id:]}
		testutil.RequireNoError(t, conn.WriteMessage(transport.FrameAppendRequest, request))
	}
	// A malformed frame ends the stream only after the earlier requests are answered.
	testutil.RequireNoError(t, conn.WriteMessage(transport.FramePage, &api.Page{}))
	var response api.AppendResponse
	for len(writer.receipts) < requestCount {
		writer.receipts = append(writer.receipts, writer.readStreamResponse(t, conn, 0, entries).Results...)
	}
	testutil.RequireCode(t, conn.ReadMessage(transport.FrameAppendResponse, &response), entry.CodeMalformedFrame)
	for _, result := range writer.receipts {
		if result.Position != result.Id+2 {
			t.Fatalf("result is %v, expected position %d", result, result.Id+2)
		}
	}
	c.checkReceipts(c.nodes, writer)

	writer.receipts = requireValue(sendEntries(followers[0], testShard, writer.signEntry(newEventEntry("key", ""))))(t)
	c.checkReceipts(c.nodes, writer)
}

func TestShardWithoutMajorityRefusesWhileAnotherContinues(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis("nl/ams", nil), Nodes: []uint16{1}})
	writer := c.writers[testShard]
	testutil.RequireNoError(t, writer.appendEvents(3))
	c.checkReceipts(c.nodes[:1], writer)
	c.stopNodes(c.nodes[1:]...)
	c.nodes[0].waitForStatus(t, "has no leader", func(status *api.ShardStatus) bool { return status.Leader == "" })
	data := writer.signEntry(newEventEntry("key", ""))
	requireRefusal(t, requireValue(sendEntries(c.nodes[0], testShard, data))(t)[0], entry.CodeNoQuorum)
	testutil.RequireNoError(t, c.writers["nl/ams"].appendEvents(3))

	// The last signed head stays readable, even after a restart.
	c.stopNodes(c.nodes[0])
	c.startNodes(c.nodes[0])
	c.checkReceipts(c.nodes[:1], writer)
	c.startNodes(c.nodes[1])
	requireValue(writer.sendUntilSaved(data))(t)
	c.checkReceipts(c.nodes[:2], writer)
}

func TestRecordsNeedPermissionAndAnAllowedNetwork(t *testing.T) {
	c := startCluster(t, 1, nil)
	node, admin, request := c.nodes[0], c.writers[testShard], &api.ReadRequest{Shard: string(testShard), FromPosition: 1}
	reader, scanner := admin.delegate(entry.PermissionRead), admin.delegate(entry.PermissionAppend)
	requireValue(readPage(node, reader.signer, request))(t)
	for signer, code := range map[*entry.Signer]entry.Code{
		nil: entry.CodeUnauthenticated, scanner.signer: entry.CodePermissionDenied,
		// A node's key counts only with a certificate from the CA.
		node.signer: entry.CodePermissionDenied,
	} {
		_, err := readPage(node, signer, request)
		testutil.RequireCode(t, err, code)
		_, err = call(node, signer, apiconnect.NewPeerServiceClient, apiconnect.PeerServiceClient.FetchRecords,
			&api.FetchRecordsRequest{Shard: string(testShard), FromPosition: 1, ToPosition: 1})
		testutil.RequireCode(t, err, entry.CodePermissionDenied)
	}
	admin.appendEntry(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: reader.grant}})
	_, err := readPage(node, reader.signer, request)
	testutil.RequireCode(t, err, entry.CodePermissionDenied)

	c.changeRegistry(entry.SetNetworks{Networks: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}})
	_, err = readPage(node, c.admin, request)
	testutil.RequireCode(t, err, entry.CodeNetworkNotAllowed)
	requireValue(readPage(node, nil, &api.ReadRequest{Shard: "nl/_registry", FromPosition: 1}))(t)
}

func TestWriterStateCoversAcknowledgedEntriesOnAFollower(t *testing.T) {
	c := startCluster(t, 3, nil)
	writer := c.writers[testShard].delegate(entry.PermissionAppend)
	_, followers := c.findLeader()
	testutil.RequireNoError(t, writer.appendEvents(7))
	getState := func(caller *entry.Signer, key []byte) (*api.GetWriterStateResponse, error) {
		return call(followers[0], caller, apiconnect.NewAppendServiceClient, apiconnect.AppendServiceClient.GetWriterState,
			&api.GetWriterStateRequest{Shard: string(testShard), PublicKey: key})
	}
	state := requireValue(getState(writer.signer, nil))(t)
	if len(state.Grants) != 1 || state.Grants[0].Position != writer.grant || state.Grants[0].Streams[0].NextSequence != 8 {
		t.Fatalf("the writer state is %v, expected grant %d with next sequence number 8", state, writer.grant)
	}
	adminKey := c.admin.GetPublicKey()
	_, err := getState(writer.signer, adminKey[:])
	testutil.RequireCode(t, err, entry.CodePermissionDenied)
}

func TestFollowerAnswersAStreamFromItsOwnState(t *testing.T) {
	c := startCluster(t, 3, nil)
	leader, followers := c.findLeader()
	writer := c.writers[testShard]
	exchangeEntries := func(conn *transport.Conn, entries ...[]byte) (results []*api.AppendResult, destination string) {
		request := &api.AppendRequest{Shard: string(testShard), FirstId: 70, Entries: entries}
		testutil.RequireNoError(t, conn.WriteMessage(transport.FrameAppendRequest, request))
		results = make([]*api.AppendResult, len(entries))
		for slices.Contains(results, nil) {
			response := writer.readStreamResponse(t, conn, request.FirstId, entries)
			for _, result := range response.Results {
				results[result.Id-request.FirstId], destination = result, cmp.Or(destination, response.MoveTo)
			}
		}
		return results, destination
	}

	conn, saved := openAppendStream(t, followers[0]), writer.signEntry(newEventEntry("key", "forwarded"))
	writer.sequence++
	afterGap := writer.signEntry(newEventEntry("key", "after a gap"))
	results, destination := exchangeEntries(conn, saved, []byte("malformed"), afterGap)
	requireRefusal(t, results[1], entry.CodeMalformedEntry)
	requireRefusal(t, results[2], entry.CodeSequenceGap)
	writer.receipts = results[:1]
	c.checkReceipts(c.nodes, writer)

	resent, _ := exchangeEntries(openAppendStream(t, followers[1]), saved)
	if resent[0].Position != results[0].Position || destination != leader.Name {
		t.Fatalf("the followers answered %v and proposed node %q, expected position %d and the leader", resent[0], destination, results[0].Position)
	}
}
