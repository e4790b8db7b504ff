package viewservice

import (
	"context"
	"reflect"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// receiptLeadTime is how long a current view may lack a position whose receipt a writer has. It changes no answer.
const receiptLeadTime = 250 * time.Millisecond

// portReader is custody.GetShipment with fewer requests to the replicas, for a port that has a predecessor.
// A minimum position may be from either shard's receipt, and only confirmed heads tell which. But once the port's view has reached
// that position, the answer needs only the predecessor's present head. Concurrent reads share one confirmation of that head.
type portReader struct {
	view *view.View
	// confirmHead returns the size of a head that covers every entry which shard had acknowledged before the call.
	confirmHead func(shard entry.ShardName) (uint64, error)

	mutex sync.Mutex
	// nextRounds has an element for each shard with a running confirmation. That is nil unless reads wait for the next one.
	nextRounds map[entry.ShardName]*confirmationRound
}

// confirmationRound is one call of confirmHead. size and err are set when done is closed.
type confirmationRound struct {
	done chan struct{}
	size uint64
	err  error
}

func newPortReader(v *view.View) *portReader {
	return &portReader{view: v, nextRounds: map[entry.ShardName]*confirmationRound{}, confirmHead: func(shard entry.ShardName) (uint64, error) {
		head, err := v.GetClient().GetConfirmedHead(context.Background(), shard, 0)
		return head.Size, err
	}}
}

// waitForPortReceipt reports whether the view of port reaches minPosition within receiptLeadTime. It does not wait if key
// is empty or has a row in predecessor, since minPosition may then well be from that shard.
func (p *portReader) waitForPortReceipt(ctx context.Context, port, predecessor entry.ShardName, key string, minPosition uint64) bool {
	if row, err := p.view.Get(ctx, predecessor, []byte(key), 0); key == "" || err != nil || row.Found {
		return false
	}
	timeout := receiptLeadTime
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/4)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := p.view.Get(ctx, port, nil, minPosition)
	return err == nil
}

// getShipment returns the result of custody.GetShipment.
func (p *portReader) getShipment(ctx context.Context, shard entry.ShardName, key string, minPosition uint64) (*custody.Shipment, uint64, error) {
	shards, err := custody.ListCoveredShards(ctx, p.view, shard)
	if err == nil && len(shards) > 1 && minPosition > 0 {
		if shipment, position, err := p.readAndConfirm(ctx, shard, shards[1], key, minPosition); position != 0 || err != nil {
			return shipment, position, err
		}
	}
	return custody.GetShipment(ctx, p.view, shard, key, minPosition)
}

// readAndConfirm reads the present rows, and then checks that the predecessor's present head does not change the answer.
// position is 0 if that fails, or if the view of port lacks minPosition.
func (p *portReader) readAndConfirm(ctx context.Context, port, predecessor entry.ShardName, key string, minPosition uint64) (_ *custody.Shipment, position uint64, _ error) {
	before, err := p.view.Get(ctx, predecessor, nil, 0)
	if err != nil {
		return nil, 0, err
	}
	shipment, position, err := custody.GetShipment(ctx, p.view, port, key, 0)
	if err != nil || position < minPosition {
		return nil, 0, err
	}
	size, err := p.joinConfirmation(ctx, predecessor)
	if err != nil || size <= before.Position {
		return shipment, position, err
	}
	if _, err := p.view.Get(ctx, predecessor, nil, size); err != nil {
		return nil, 0, err
	}
	repeated, position, err := custody.GetShipment(ctx, p.view, port, key, 0)
	if err != nil || position < minPosition || !reflect.DeepEqual(repeated, shipment) {
		return nil, 0, err
	}
	return repeated, position, nil
}

// joinConfirmation returns the result of a call of confirmHead that starts after its own call.
func (p *portReader) joinConfirmation(ctx context.Context, shard entry.ShardName) (uint64, error) {
	p.mutex.Lock()
	round, isRunning := p.nextRounds[shard]
	if round == nil {
		round = &confirmationRound{done: make(chan struct{})}
		p.nextRounds[shard] = round
	}
	if !isRunning {
		go p.runConfirmations(shard)
	}
	p.mutex.Unlock()
	select {
	case <-round.done:
		return round.size, round.err
	case <-ctx.Done():
		return 0, entry.Errorf(entry.CodeNoQuorum, "no majority of shard %s confirmed its head before the deadline; check it with 'chainlog status'", shard)
	}
}

// runConfirmations runs rounds until no read waits. The client's timeout bounds each.
func (p *portReader) runConfirmations(shard entry.ShardName) {
	for round := p.takeRound(shard); round != nil; round = p.takeRound(shard) {
		round.size, round.err = p.confirmHead(shard)
		close(round.done)
	}
}

func (p *portReader) takeRound(shard entry.ShardName) *confirmationRound {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	round := p.nextRounds[shard]
	if p.nextRounds[shard] = nil; round == nil {
		delete(p.nextRounds, shard)
	}
	return round
}
