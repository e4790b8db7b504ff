package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// subjectPortSeparator precedes a view's port in the subject of its grant. Views listen on free
// ports, and workers share nothing but the cluster.
const subjectPortSeparator = " on port "

// viewsPerReader is the most views that a reader's configuration lists.
const viewsPerReader = 3

// isReader reports whether a connection reads its own events from a view.
func (p *Plan) isReader(shardIndex, connectionIndex int) bool {
	for _, shard := range p.Shards[:shardIndex] {
		connectionIndex += shard.Connections
	}
	return p.Rate > 0 && p.Shards[shardIndex].Views > 0 && p.WritersPerReader > 0 && connectionIndex%p.WritersPerReader == 0
}

// countEntriesPerRead returns how many entries a reader appends for each read. It is 1 unless the
// connections are so few that one of them exceeds the readers' share of the load.
func (p *Plan) countEntriesPerRead() uint64 {
	return uint64(max(1, p.WritersPerReader/p.Connections))
}

// selectReadView spreads a shard's readers evenly over the views that serve throughout the run.
func (p *Plan) selectReadView(shardIndex, connectionIndex int) (viewIndex int, host string) {
	shard := p.Shards[shardIndex]
	viewIndex = connectionIndex * shard.Views / shard.Connections
	if p.RestartViews {
		viewIndex = connectionIndex * attesterCount / shard.Connections * (shard.Views - 1)
	}
	for _, worker := range p.Workers {
		for _, task := range worker.Tasks {
			if worker.Role == RoleView && task.ShardIndex == shardIndex && viewIndex >= task.First && viewIndex < task.First+task.Count {
				host = worker.Host
			}
		}
	}
	return viewIndex, cmp.Or(host, loopbackHost)
}

// reader reads one writer's events from a few views, under the writer's key.
type reader struct {
	connectionIndex int
	views           viewservice.Client
	// viewAddresses is final once connected is closed.
	viewAddresses []string
	connected     chan struct{}
	entryCount    atomic.Uint64
}

// readerGroup runs the readers of one writer task.
type readerGroup struct {
	*worker
	shardIndex   int
	readers      []*reader
	pendingReads sync.WaitGroup

	resultMutex sync.Mutex
	result      *readResult
}

func (g *readerGroup) addReader(connectionIndex int, keyClient *client.Client) *reader {
	added := &reader{connectionIndex: connectionIndex, views: viewservice.Client{Log: keyClient, Timeout: g.plan.Timeout}, connected: make(chan struct{})}
	g.readers = append(g.readers, added)
	return added
}

func (g *readerGroup) getShardName() entry.ShardName { return g.plan.Shards[g.shardIndex].Name }

// connectReaders returns once a view of each reader has answered it.
func (g *readerGroup) connectReaders(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, g.plan.Duration+g.plan.Timeout-g.clock.getElapsed())
	defer cancel()
	return wait.VisitConcurrently(ctx, len(g.readers), maxConcurrentDials, func(ctx context.Context, index int) error {
		defer close(g.readers[index].connected)
		return wait.RetryUntilSuccess(ctx, pollInterval, func() error { return g.connectReader(ctx, g.readers[index]) })
	})
}

func (g *readerGroup) connectReader(ctx context.Context, reader *reader) error {
	reader.viewAddresses = nil
	connectionCount := g.plan.Shards[g.shardIndex].Connections
	for index := range viewsPerReader {
		address, err := g.findViewAddress(ctx, (reader.connectionIndex+index*connectionCount/viewsPerReader)%connectionCount)
		if err != nil {
			return err
		} else if !slices.Contains(reader.viewAddresses, address) {
			reader.viewAddresses = append(reader.viewAddresses, address)
		}
	}
	_, err := g.getShipment(ctx, reader, g.plan.getKey(0), 0)
	return err
}

// findViewAddress returns the address of the view that selectReadView gives connectionIndex.
func (g *readerGroup) findViewAddress(ctx context.Context, connectionIndex int) (string, error) {
	viewIndex, host := g.plan.selectReadView(g.shardIndex, connectionIndex)
	grants, err := g.client.ListGrants(ctx, g.getShardName(), g.plan.deriveSigner(RoleView, g.shardIndex, viewIndex).GetPublicKey())
	if len(grants) == 0 {
		return "", cmp.Or(err, fmt.Errorf("view %d of %s has no grant; see the output of host %s", viewIndex, g.getShardName(), host))
	}
	_, port, _ := strings.Cut(grants[0].Subject, subjectPortSeparator)
	return net.JoinHostPort(host, port), nil
}

func (g *readerGroup) getShipment(ctx context.Context, reader *reader, key []byte, minPosition uint64) (*api.GetShipmentResponse, error) {
	query := viewservice.Query{Addresses: reader.viewAddresses, Shard: g.getShardName(), MinPosition: minPosition}
	return viewservice.CallViews(ctx, &reader.views, query,
		func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
			return service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: string(key)}))
		})
}

// startRead reads the key of event at the position of appended, in the background. A failed append counts as a failed read.
func (g *readerGroup) startRead(ctx context.Context, reader *reader, event *entry.Event, appended attempt) {
	g.pendingReads.Go(func() {
		if appended.failure != "" {
			g.recordRead(event, appended, nil, infinite)
			return
		}
		<-reader.connected
		// The last reads outlast the context of the load. The plan's timeout bounds them.
		response, err := g.getShipment(context.WithoutCancel(ctx), reader, event.Key, appended.position)
		if g.recordRead(event, appended, response, g.clock.getElapsed()-appended.scheduledAt) == 1 && err != nil {
			g.Logger.Warn("a writer could not read its own event", "shard", g.getShardName(), "error", err)
		}
	})
}

// reflectsLastEvent cannot tell which holder is right, since another hand-over may have a later event time.
func (g *readerGroup) reflectsLastEvent(shipment *api.Shipment, event *entry.Event) bool {
	isHandOver := g.plan.IsProduction && slices.Contains(handOverSteps, event.Type)
	return shipment.GetLastType() == event.Type && bytes.Equal(shipment.GetLastPayload(), event.Payload) && (!isHandOver || shipment.GetHolder() != "")
}

// recordRead counts and checks response, which is nil after a failure, and returns the failures so far.
func (g *readerGroup) recordRead(event *entry.Event, appended attempt, response *api.GetShipmentResponse, latency time.Duration) (errorCount uint64) {
	g.resultMutex.Lock()
	defer g.resultMutex.Unlock()
	if response == nil {
		g.result.ErrorCount++
		latency = infinite
	} else {
		g.result.CheckedCount++
		mayBeErased := response.GetShipment() == nil && g.plan.EraseFraction > 0
		if lastPosition := response.GetShipment().GetLastPosition(); response.GetPosition() < appended.position || (lastPosition < appended.position && !mayBeErased) {
			g.result.Violations.add("a view of %s at position %d shows the last event of key %s at %d, after a receipt for position %d",
				g.getShardName(), response.GetPosition(), event.Key, lastPosition, appended.position)
		} else if lastPosition == appended.position && g.plan.EraseFraction == 0 && !g.reflectsLastEvent(response.GetShipment(), event) {
			g.result.Violations.add("a view of %s shows key %s at position %d with type %q, holder %q and a payload of %d bytes, after an event of type %q with %d bytes",
				g.getShardName(), event.Key, lastPosition, response.GetShipment().GetLastType(), response.GetShipment().GetHolder(), len(response.GetShipment().GetLastPayload()), event.Type, len(event.Payload))
		}
	}
	g.result.Latency.addLatency(latency, 1)
	return g.result.ErrorCount
}
