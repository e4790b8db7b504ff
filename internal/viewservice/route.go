package viewservice

// This file chooses the view that answers a call.
//
// The rule: ask the view that last answered for the shard. Add the next address at once if a view refuses or fails, and
// when it is late. The first answer counts, and its view is asked first from then on. In this first pass, a view that is
// starting, stale or far behind refuses without waiting. A second pass waits at the addresses that refused so, failed,
// had another custody version, or have sent nothing for silenceTimeout.
//
// Invariants:
//  1. The choice never changes an answer's guarantees: each call has the query's MinPosition and HistoryCheck.
//  2. A call succeeds if any listed view reaches the position by the deadline and is asked before it.
//  3. A call that is slow on every view adds one request after the route's hedge delay, and one for each retry.HedgeDelay after that.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
)

const (
	// A view is late after lateFactor times the mean latency, within minHedgeDelay and retry.HedgeDelay.
	lateFactor    = 3
	minHedgeDelay = 10 * time.Millisecond
	// latencyWeight is the inverse of one sample's share in the mean latency.
	latencyWeight = 8
	// silenceTimeout ends the wait for a paused view, behind whose address a load balancer may have others.
	silenceTimeout = time.Second
)

// errTryNextView makes retry.Hedge add a view, and ranks below every failure.
var errTryNextView = errors.New("try the next view")

// route is what a Client remembers of one shard's views.
type route struct {
	mutex sync.Mutex
	// lastAddress gave the latest answer.
	lastAddress string
	meanLatency time.Duration
}

func (c *Client) getRoute(shard entry.ShardName) *route {
	stored, found := c.routes.Load(shard)
	if !found {
		stored, _ = c.routes.LoadOrStore(shard, new(route))
	}
	return stored.(*route)
}

// planCall returns the index of the address to ask first, and the time after which that view is late.
func (r *route) planCall(addresses []string) (firstIndex int, hedgeDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if firstIndex = slices.Index(addresses, r.lastAddress); firstIndex < 0 {
		return 0, retry.HedgeDelay
	}
	return firstIndex, max(lateFactor*r.meanLatency, minHedgeDelay)
}

func (r *route) recordAnswer(address string, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if latency = min(latency, retry.HedgeDelay); r.lastAddress == "" {
		r.meanLatency = latency
	}
	r.lastAddress, r.meanLatency = address, r.meanLatency+(latency-r.meanLatency)/latencyWeight
}

// CallViews returns the first answer of the query's views, by the rule above.
// Answers carry no proof, so a view is asked only if its TLS key has the read permission in the shard.
func CallViews[Response any](ctx context.Context, c *Client, query Query, call Call[Response]) (*Response, error) {
	count, deadline, route := len(query.Addresses), time.Now().Add(c.Timeout), c.getRoute(query.Shard)
	firstIndex, hedgeDelay := route.planCall(query.Addresses)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	firstPasses := make([]firstPass, count)
	ask := func(_ context.Context, index int, send func(viewAnswer[Response], error)) {
		address, query, first := query.Addresses[(firstIndex+index)%count], query, &firstPasses[index%count]
		if index == 0 && count > 1 && hedgeDelay < retry.HedgeDelay {
			defer time.AfterFunc(hedgeDelay, func() { send(viewAnswer[Response]{}, errTryNextView) }).Stop()
		}
		query.onlyIfCurrent = true
		firstKey := newConnectionKey(address, query)
		isSilent := func() bool { return c.isSilent(firstKey) }
		if query.onlyIfCurrent = index < count; !query.onlyIfCurrent && (!first.waitForRefusal(isSilent) || ctx.Err() != nil || time.Now().After(deadline)) {
			send(viewAnswer[Response]{}, errTryNextView)
			return
		}
		startTime := time.Now()
		response, err := callView(ctx, c, address, query, deadline, call)
		if query.onlyIfCurrent {
			first.finish(err)
		}
		send(viewAnswer[Response]{response, address, time.Since(startTime)}, err)
	}
	var failure error
	// The loop outlasts ctx, because each call then ends with an error that names its view.
	for answer := range retry.Hedge(context.WithoutCancel(ctx), 2*count, 1, ask) {
		if answer.Err == nil {
			route.recordAnswer(answer.Value.address, answer.Value.latency)
			return answer.Value.response, nil
		}
		// A view's refusal after its wait replaces that of the first pass.
		if rank := rankFailure(answer.Err); !errors.Is(answer.Err, errTryNextView) && (rank > rankFailure(failure) || rank == rankFailure(failure) && answer.ServerIndex >= count) {
			failure = answer.Err
		}
	}
	return nil, failure
}

type viewAnswer[Response any] struct {
	response *Response
	address  string
	latency  time.Duration
}

// firstPass is the result of the call to one address with onlyIfCurrent.
type firstPass struct {
	once     sync.Once
	finished chan struct{}
	err      error
}

func (p *firstPass) getFinished() chan struct{} {
	p.once.Do(func() { p.finished = make(chan struct{}) })
	return p.finished
}

func (p *firstPass) finish(err error) {
	p.err = err
	close(p.getFinished())
}

// waitForRefusal reports whether a second call to the address may succeed: by waiting, or through a load balancer's next view.
func (p *firstPass) waitForRefusal(isSilent func() bool) bool {
	for {
		select {
		case <-p.getFinished():
			code := entry.GetCode(p.err)
			return code == entry.CodePositionNotReached || code == entry.CodeNotReady || code == entry.CodeUnavailable || code == entry.CodeUnsupportedVersion
		case <-time.After(silenceTimeout):
			if isSilent() {
				return true
			}
		}
	}
}
