package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// requestTimeout bounds one attempt of a request that is retried.
const requestTimeout = 10 * time.Second

// call makes one RPC to node on a new connection, as signer or anonymously if that is nil.
func call[Client, Request, Response any](node *testNode, signer *entry.Signer,
	newClient func(connect.HTTPClient, string, ...connect.ClientOption) Client,
	method func(Client, context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (*Response, error) {
	var certificate *tls.Certificate
	if signer != nil {
		var err error
		if certificate, err = transport.NewCertificate(signer.GetPrivateKey()); err != nil {
			return nil, err
		}
	}
	target := getTarget(node.Node)
	httpClient := transport.NewHTTPClient(certificate, target)
	defer httpClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	response, err := method(newClient(httpClient, target.GetURL(), transport.ClientOptions), ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func sendEntries(node *testNode, name entry.ShardName, entries ...[]byte) ([]*api.AppendResult, error) {
	response, err := call(node, nil, apiconnect.NewAppendServiceClient, apiconnect.AppendServiceClient.Append, &api.AppendRequest{Shard: string(name), Entries: entries})
	return response.GetResults(), err
}

func readPage(node *testNode, signer *entry.Signer, request *api.ReadRequest) (*api.Page, error) {
	response, err := call(node, signer, apiconnect.NewReadServiceClient, apiconnect.ReadServiceClient.Read, request)
	return response.GetPage(), err
}

func requestHead(node *testNode, name entry.ShardName, minPosition uint64) error {
	_, err := call(node, nil, apiconnect.NewReadServiceClient, apiconnect.ReadServiceClient.GetHead, &api.GetHeadRequest{Shard: string(name), MinPosition: minPosition})
	return err
}

func openAppendStream(t *testing.T, node *testNode) *transport.Conn {
	t.Helper()
	conn := requireValue(transport.Dial(t.Context(), nil, getTarget(node.Node), transport.ProtocolAppend))(t)
	t.Cleanup(func() { conn.Close() })
	testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	return conn
}

func fetchMonitoringPage(node *testNode, path string) (statusCode int, body string, err error) {
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + node.config.MonitoringAddress + path)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

// testWriter signs entries on one stream of a grant. It is not safe for concurrent use.
type testWriter struct {
	cluster  *cluster
	shard    entry.ShardName
	shardID  entry.Hash
	signer   *entry.Signer
	grant    uint64
	stream   uint8
	sequence uint64
	// receipts lists the results of all saved entries.
	receipts []*api.AppendResult
}

func newEventEntry(key, payload string) entry.Entry {
	return entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{entry.NewEvent("scan", []byte(key), []byte(payload))}}
}

// signEntry signs e with the next sequence number.
func (w *testWriter) signEntry(e entry.Entry) []byte {
	w.sequence++
	e.Grant, e.Stream, e.Sequence = w.grant, w.stream, w.sequence
	e.Sign(w.shardID, w.signer)
	return e.Encode()
}

// sendUntilSaved sends entries to the running nodes in turn, until one saves them all.
func (w *testWriter) sendUntilSaved(entries ...[]byte) (results []*api.AppendResult, err error) {
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for _, node := range w.cluster.listRunning() {
			results, err = sendEntries(node, w.shard, entries...)
			for _, result := range results {
				if err == nil && result.Outcome != api.Outcome_OUTCOME_SAVED {
					err = transport.DecodeError(result.Error)
				}
			}
			if err == nil {
				w.receipts = append(w.receipts, results...)
				return results, nil
			}
		}
	}
	return nil, fmt.Errorf("no node saved the entries: %w", err)
}

func (w *testWriter) appendEntry(e entry.Entry) *api.AppendResult {
	w.cluster.t.Helper()
	return requireValue(w.sendUntilSaved(w.signEntry(e)))(w.cluster.t)[0]
}

func (w *testWriter) appendEvents(count int) error {
	entries := make([][]byte, count)
	for i := range entries {
		entries[i] = w.signEntry(newEventEntry(fmt.Sprintf("key-%d", w.sequence), "payload"))
	}
	_, err := w.sendUntilSaved(entries...)
	return err
}

// delegate grants permissions to a new key, and returns its writer.
func (w *testWriter) delegate(permissions entry.Permissions) *testWriter {
	w.cluster.t.Helper()
	signer := entry.GenerateSigner()
	receipt := w.appendEntry(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: signer.GetPublicKey(), Subject: "holder", Permissions: permissions}})
	return &testWriter{cluster: w.cluster, shard: w.shard, shardID: w.shardID, signer: signer, grant: receipt.Position}
}

func (w *testWriter) eraseKey(key string) *api.AppendResult {
	w.cluster.t.Helper()
	target := entry.Target{KeyHash: entry.HashKey(w.shardID, []byte(key))}
	return w.appendEntry(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{target}}})
}

// startLoad appends to testShard until the returned function is called, which returns the writer.
func (c *cluster) startLoad() (stop func() *testWriter) {
	writer := c.writers[testShard].delegate(entry.PermissionAppend)
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() {
		for ctx.Err() == nil {
			if err := writer.appendEvents(5); err != nil {
				c.t.Error(err)
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	stop = func() *testWriter {
		cancel()
		worker.Wait()
		return writer
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

// readChain verifies the shard on node from the genesis to at least minPosition, under heads that
// the node's registry accepts. It returns the chain hashes by position.
func (c *cluster) readChain(node *testNode, writer *testWriter, minPosition uint64) ([]entry.Hash, error) {
	state, hashes := verifier.New(writer.shardID), []entry.Hash{{}}
	for state.GetPosition() < minPosition {
		page, err := readPage(node, c.admin, &api.ReadRequest{Shard: string(writer.shard), FromPosition: state.GetPosition() + 1, MinPosition: minPosition})
		if err != nil {
			return nil, err
		}
		records, decodeError := entry.DecodeRecords(page.FirstPosition, page.Records)
		head, headError := proof.ParseHead(page.Head)
		path, pathError := transport.DecodeHashes("consistency_proof", page.ConsistencyProof)
		testutil.RequireNoError(c.t, errors.Join(decodeError, headError, pathError))
		prepared := verifier.PrepareRecords(writer.shardID, records)
		for i, record := range records {
			verdict := state.Apply(&prepared[i], record.Timestamp)
			if verdict.Err != nil {
				c.t.Fatalf("node %s serves an invalid record at position %d: %v", node.Name, record.Position, verdict.Err)
			}
			hashes = append(hashes, verdict.ChainHash)
		}
		chain := state.GetChain()
		testutil.RequireNoError(c.t, errors.Join(chain.CheckHead(head, path), node.running.registry.GetVersion().VerifyHead(writer.shard, head)))
	}
	return hashes, nil
}

// checkReceipts requires each node to serve a chain that holds every receipt of the writers.
func (c *cluster) checkReceipts(nodes []*testNode, writers ...*testWriter) {
	c.t.Helper()
	var lastPosition uint64
	for _, writer := range writers {
		for _, receipt := range writer.receipts {
			lastPosition = max(lastPosition, receipt.Position)
		}
	}
	for _, node := range nodes {
		var hashes []entry.Hash
		waitUntil(c.t, "node "+node.Name+" serves the shard", func() (err error) {
			hashes, err = c.readChain(node, writers[0], lastPosition)
			return err
		})
		for _, writer := range writers {
			for _, receipt := range writer.receipts {
				if hashes[receipt.Position] != entry.Hash(receipt.ChainHash) {
					c.t.Fatalf("node %s has chain hash %s at position %d, but the receipt has %x", node.Name, hashes[receipt.Position], receipt.Position, receipt.ChainHash)
				}
			}
		}
	}
}
