package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// announcementInterval separates two rounds of announcements, and bounds each.
const announcementInterval = 2 * time.Second

// runAnnouncements sends this node's address to each silent peer, and from a replica of the registry to one
// other node. A node with an empty disk knows only its seeds and the nodes of the genesis, which may all be gone.
func (n *Node) runAnnouncements(ctx context.Context) error {
	for wait.Sleep(ctx, announcementInterval) {
		version, peers := n.registry.GetVersion(), slices.Collect(n.env.Network.ListPeers())
		self, isListed := version.GetNode(n.env.Self)
		nodes := version.ListNodes()
		drawn := nodes[rand.N(len(nodes))]
		var calls sync.WaitGroup
		for _, node := range nodes {
			isRecipient := slices.Contains(peers, node.Number) || node == drawn && n.findRegistryReplica() != nil
			if isListed && isRecipient && node != self && !n.env.Monitor.GetPeer(node.Number).IsAlive {
				calls.Go(func() { n.sendAnnouncement(ctx, node, self.Address) })
			}
		}
		calls.Wait()
	}
	return nil
}

// sendAnnouncement ignores errors, because the next round repeats it.
func (n *Node) sendAnnouncement(ctx context.Context, recipient entry.Node, address string) {
	ctx, cancel := context.WithTimeout(ctx, announcementInterval)
	defer cancel()
	conn, err := transport.Dial(ctx, n.credentials.certificate.Load(), getTarget(recipient), transport.ProtocolAnnouncement)
	if err != nil {
		return
	}
	defer conn.Close()
	_, _ = conn.Write(transport.EndFrame(append(transport.BeginFrame(nil, transport.FramePeerBase), address...), 0))
}

// serveAnnouncement extends the copy of the registry from the calling node.
func (n *Node) serveAnnouncement(ctx context.Context, conn *transport.Conn) error {
	certificateErr := conn.Peer.VerifyChain(n.credentials.authorities.Load())
	// An empty copy that lacks the CA of this node's own certificate can verify no caller.
	if certificateErr != nil && (n.registry.GetVersion().Size > 0 || n.credentials.verifyCertificate(n.credentials.certificate.Load()) == nil) {
		return entry.Errorf(entry.CodePermissionDenied, "the certificate of key %s is not valid: %v", conn.Peer.PublicKey, certificateErr)
	}
	if err := conn.SetReadDeadline(time.Now().Add(announcementInterval)); err != nil {
		return err
	}
	address, err := conn.ReadExpectedFrame(transport.FramePeerBase)
	if err != nil {
		return err
	}
	host, port, err := net.SplitHostPort(string(address))
	if err != nil {
		return entry.Errorf(entry.CodeMalformedFrame, "the announced address %.80q is not HOST:PORT", address)
	}
	if certificateErr != nil {
		host = conn.Peer.Address.String() // such a caller must not direct this node to another host
	}
	target := transport.Target{Address: net.JoinHostPort(host, port), PublicKey: conn.Peer.PublicKey}
	httpClient := transport.NewHTTPClient(n.credentials.certificate.Load(), target)
	defer httpClient.CloseIdleConnections()
	if err := n.registry.ExtendFromNode(ctx, transport.NewReadClient(httpClient, target.GetURL())); errors.Is(err, storage.ErrFailed) {
		n.fail(err)
	}
	return nil
}

// listenForAnnouncements serves only announcements, until ctx ends.
func (n *Node) listenForAnnouncements(ctx context.Context) {
	n.credentials.setAuthorities(n.registry.GetVersion().State)
	server := &transport.Server{
		GetCertificate: n.credentials.certificate.Load, Logger: n.logger, Classify: n.classifyCaller,
		Handler: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(http.StatusServiceUnavailable)
		}),
		Streams: map[transport.Protocol]transport.StreamHandler{transport.ProtocolAnnouncement: n.serveAnnouncement},
	}
	listener, err := transport.Network.Listen(ctx, n.config.ListenAddress)
	if err == nil {
		defer listener.Close()
		err = server.Serve(ctx, listener)
	}
	if err != nil && ctx.Err() == nil {
		n.logger.Warn("cannot listen for the addresses of other nodes", "listen_address", n.config.ListenAddress, "error", err)
	}
}
