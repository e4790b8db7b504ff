package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// testNode records its network's events as strings.
type testNode struct {
	Node
	certificate *tls.Certificate
	network     *Network
	events      chan string
}

func (*testNode) BuildHello(uint16) Hello { return Hello{} }

func (*testNode) CheckHellos(context.Context, uint16, Hello, Hello) error { return nil }

func (n *testNode) HandleConnect(peer uint16)    { n.events <- fmt.Sprint("connect ", peer) }
func (n *testNode) HandleDisconnect(peer uint16) { n.events <- fmt.Sprint("disconnect ", peer) }
func (n *testNode) HandleOverflow(peer uint16)   { n.events <- fmt.Sprint("overflow ", peer) }

func (n *testNode) HandleMessage(peer uint16, _ transport.FrameType, group uint64, payload []byte) error {
	n.events <- fmt.Sprintf("message %d %d %s", peer, group, payload)
	return nil
}

func (n *testNode) expectEvent(t *testing.T, expected string) {
	t.Helper()
	if event := <-n.events; event != expected {
		t.Fatalf("node %d has event %q, expected %q", n.Number, event, expected)
	}
}

// startNode adds the node's self-signed certificate to authorities, unless that is nil.
func startNode(t *testing.T, number uint16, authorities *x509.CertPool) *testNode {
	signer := entry.GenerateSigner()
	certificate, err := transport.NewCertificate(signer.GetPrivateKey())
	if err != nil {
		t.Fatal(err)
	}
	leaf, err := x509.ParseCertificate(certificate.Certificate[0])
	if err != nil {
		t.Fatal(err)
	}
	if authorities != nil {
		authorities.AddCert(leaf)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node := &testNode{Node: Node{Number: number, Address: listener.Addr().String(), PublicKey: signer.GetPublicKey()}, certificate: certificate, events: make(chan string, 1000)}
	getCertificate := func() *tls.Certificate { return certificate }
	node.network = NewNetwork(number, getCertificate, node, slog.New(slog.DiscardHandler))
	server := &transport.Server{
		GetCertificate: getCertificate, Handler: http.NotFoundHandler(),
		Streams: map[transport.Protocol]transport.StreamHandler{transport.ProtocolPeer: node.network.ServeStream},
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(func() {
		node.network.Close()
		serving.Wait()
	})
	return node
}

func TestPeersExchangeMessagesAndReconnect(t *testing.T) {
	authorities := x509.NewCertPool()
	first, second := startNode(t, 1, authorities), startNode(t, 2, authorities)
	second.network.SetPeers([]Node{first.Node}, authorities)
	for range 2 {
		first.network.SetPeers([]Node{second.Node}, authorities)
		first.expectEvent(t, "connect 2")
		second.expectEvent(t, "connect 1")
		first.network.Send(2, Message{Type: transport.FramePeerBase, Group: 7, Parts: [][]byte{[]byte("in "), []byte("parts")}})
		second.expectEvent(t, "message 1 7 in parts")
		second.network.Send(1, Message{Type: transport.FramePeerBase})
		first.expectEvent(t, "message 2 0 ")
		first.network.SetPeers(nil, authorities)
		first.expectEvent(t, "disconnect 2")
		second.expectEvent(t, "disconnect 1")
	}
}

func TestOnlyListedKeysWithValidCertificatesConnect(t *testing.T) {
	authorities := x509.NewCertPool()
	unlisted, uncertified, server := startNode(t, 1, authorities), startNode(t, 2, nil), startNode(t, 3, authorities)
	server.network.SetPeers([]Node{uncertified.Node}, authorities)
	for _, caller := range []*testNode{unlisted, uncertified} {
		conn, err := transport.Dial(context.Background(), caller.certificate, transport.Target{Address: server.Address, PublicKey: server.PublicKey}, transport.ProtocolPeer)
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := conn.ReadFrame(); entry.GetCode(err) != entry.CodePermissionDenied || len(server.events) > 0 {
			t.Errorf("node %d got error %v and caused %d events, expected a refusal", caller.Number, err, len(server.events))
		}
		conn.Close()
	}
}

func TestFullGroupsNeitherExcludeNorDelayAQuietOne(t *testing.T) {
	queue, parts := newSendQueue(nil, false), [][]byte{make([]byte, 1<<20)}
	const busyGroupCount = 4
	for group := range uint64(busyGroupCount) {
		for isAccepted := true; isAccepted; {
			isAccepted = queue.add(Message{Group: group, Parts: parts})
		}
	}
	if queue.byteCount > maxQueueBytes+busyGroupCount<<20 {
		t.Fatalf("the queue holds %d bytes, above its limit of %d", queue.byteCount, maxQueueBytes)
	}
	if !queue.add(Message{Group: 99}) {
		t.Fatal("the quiet group's message was dropped")
	}
	var sent []Message
	for range busyGroupCount + 1 {
		sent = queue.take(sent)
	}
	if index := slices.IndexFunc(sent, func(message Message) bool { return message.Group == 99 }); index != busyGroupCount {
		t.Fatalf("the quiet group's message has index %d, expected %d", index, busyGroupCount)
	}
}

func TestMessagesStayInOrderAcrossPlainAndCompressedFrames(t *testing.T) {
	senderEnd, receiverEnd := net.Pipe()
	defer receiverEnd.Close()
	queue, receiver := newSendQueue(transport.NewConn(senderEnd, transport.Peer{}), true), transport.NewConn(receiverEnd, transport.Peer{})
	var payloads [][]byte
	for i, length := range []int{10, minCompressedBytes, 10, 2 * maxWriteBytes, 10} {
		payloads = append(payloads, bytes.Repeat([]byte{byte(i)}, length))
		queue.add(Message{Type: transport.FramePeerBase, Group: 1, Parts: payloads[i:]})
	}
	go queue.runWriter(t.Context())
	var received [][]byte
	for range payloads {
		frameType, payload, err := receiver.ReadOwnedFrame()
		if err != nil || frameType != transport.FramePeerBase {
			t.Fatalf("received a frame of type %d with error %v", frameType, err)
		}
		received = append(received, payload[groupBytes:])
	}
	if !slices.EqualFunc(received, payloads, bytes.Equal) {
		t.Fatal("the received payloads differ from the sent ones")
	}
}

func TestFlushNeitherBlocksNorReordersWhileThePeerReadsNothing(t *testing.T) {
	authorities := x509.NewCertPool()
	first, second := startNode(t, 1, authorities), startNode(t, 2, authorities)
	second.network.SetPeers([]Node{first.Node}, authorities)
	first.network.SetPeers([]Node{second.Node}, authorities)
	first.expectEvent(t, "connect 2")
	second.expectEvent(t, "connect 1")
	// The messages exceed the receiver's event channel and the kernel's socket buffers.
	const messageCount = 5000
	padding := bytes.Repeat([]byte("x"), 4<<10)
	for i := range messageCount {
		first.network.Send(2, Message{Type: transport.FramePeerBase, Group: 7, Parts: [][]byte{fmt.Append(nil, i), padding}, IsDeferred: true})
		first.network.Flush()
	}
	for i := range messageCount {
		second.expectEvent(t, fmt.Sprintf("message 1 7 %d%s", i, padding))
	}
}
