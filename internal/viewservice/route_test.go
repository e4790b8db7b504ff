package viewservice

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const routeTimeout = 10 * time.Second

// storeService makes service answer both passes at address, without an expiry.
func storeService(views *Client, address string, shard entry.ShardName, service apiconnect.ViewServiceClient) {
	for _, onlyIfCurrent := range []bool{false, true} {
		key := newConnectionKey(address, Query{Shard: shard, onlyIfCurrent: onlyIfCurrent})
		views.connections.Store(key, &viewConnection{httpClient: transport.NewHTTPClient(nil, transport.Target{}), service: service, authorizedAt: time.Now().Add(1000 * time.Hour)})
	}
}

// modelView has the position of each call after delay.
type modelView struct {
	apiconnect.ViewServiceClient
	name             string
	delay            time.Duration
	isBehind, isDown bool
	callCount        atomic.Int64
}

func callModelView(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[string], error) {
	model, waitTime := service.(*modelView), time.Duration(query.WaitMs)*time.Millisecond
	model.callCount.Add(1)
	if model.isDown {
		return nil, entry.Errorf(entry.CodeUnavailable, "connection refused")
	} else if model.isBehind && query.OnlyIfCurrent {
		return nil, entry.Errorf(entry.CodePositionNotReached, "far behind")
	}
	if wait.Sleep(ctx, min(model.delay, waitTime)); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if model.delay > waitTime {
		return nil, entry.Errorf(entry.CodePositionNotReached, "not reached by the deadline")
	}
	return connect.NewResponse(&model.name), nil
}

// newModelRead returns a function that reads from models, and returns the index of the one that answered.
func newModelRead(t *testing.T, models []*modelView) func() (int, time.Duration, error) {
	views, query := &Client{Timeout: routeTimeout}, Query{Shard: "nl/rtm"}
	for index, model := range models {
		model.name = strconv.Itoa(index)
		query.Addresses = append(query.Addresses, model.name)
		storeService(views, model.name, query.Shard, model)
	}
	return func() (int, time.Duration, error) {
		defer synctest.Wait()
		startTime := time.Now()
		name, err := CallViews(t.Context(), views, query, callModelView)
		if err != nil {
			return 0, time.Since(startTime), err
		}
		return testutil.Must(strconv.Atoi(*name)), time.Since(startTime), nil
	}
}

// The model: views that are down or behind cost no time, a late one costs a hedge delay, and the next read goes to the view that answered.
func TestReadsFollowTheModel(t *testing.T) {
	const currentDelay, catchUpDelay = 5 * time.Millisecond, 2 * time.Second
	for seed := range uint64(40) {
		testutil.RunBubble(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			models := make([]*modelView, 1+random.IntN(5))
			for index := range models {
				models[index] = new(modelView)
			}
			read := newModelRead(t, models)
			for step := range 30 {
				var currentCount, pausedCount, catchingUpCount int
				for _, model := range models {
					switch model.delay, model.isBehind, model.isDown = time.Hour, false, false; random.IntN(5) {
					case 0:
						model.delay, currentCount = currentDelay, currentCount+1
					case 1:
						pausedCount++
					case 2:
						model.delay, model.isBehind, catchingUpCount = catchUpDelay, true, catchingUpCount+1
					case 3:
						model.isBehind = true
					case 4:
						model.isDown = true
					}
				}
				index, elapsed, err := read()
				limit := routeTimeout + time.Duration(2*len(models))*retry.HedgeDelay
				if currentCount > 0 {
					limit = currentDelay + time.Duration(pausedCount)*retry.HedgeDelay
				} else if catchingUpCount > 0 {
					limit = catchUpDelay + time.Duration(2*len(models))*retry.HedgeDelay
				}
				if (err == nil) != (currentCount+catchingUpCount > 0) || elapsed > limit {
					t.Fatalf("seed %d, step %d: the read took %s, expected at most %s; error %v with %d current views and %d that catch up", seed, step, elapsed, limit, err, currentCount, catchingUpCount)
				}
				if currentCount > 0 {
					if nextIndex, elapsed, _ := read(); nextIndex != index || elapsed != currentDelay {
						t.Fatalf("seed %d, step %d: view %d answered the next read after %s, expected view %d after %s", seed, step, nextIndex, elapsed, index, currentDelay)
					}
				}
			}
		})
	}
}

func TestSecondViewIsAskedAfterThreeTimesTheMeanLatency(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const delay = 8 * time.Millisecond
		models := []*modelView{{delay: delay}, {delay: delay}, {delay: delay}}
		read := newModelRead(t, models)
		for range 10 {
			_, _, _ = read()
		}
		models[0].delay = time.Hour
		if index, elapsed, err := read(); index != 1 || elapsed != 4*delay || models[1].callCount.Load() != 1 {
			t.Errorf("view %d answered after %s with error %v, and view 1 had %d calls; expected view 1 after %s, with 1 call", index, elapsed, err, models[1].callCount.Load(), 4*delay)
		}
		// A read that is slow everywhere must not reach all views at that pace.
		for _, model := range models {
			model.delay = 200 * time.Millisecond
			model.callCount.Store(0)
		}
		if _, _, err := read(); err != nil || models[0].callCount.Load() != 0 {
			t.Errorf("the third view had %d calls, and the error is %v; expected neither", models[0].callCount.Load(), err)
		}
	})
}

func TestConnectionExpiresUnlessItsViewIsConfirmedAgain(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		var isRevoked atomic.Bool
		connection := &viewConnection{authorizedAt: time.Now(), authorize: func(transport.Peer) error {
			if isRevoked.Load() {
				return entry.Errorf(entry.CodePermissionDenied, "revoked")
			}
			return nil
		}}
		testutil.RequireNoError(t, connection.authorizeDial(transport.Peer{}))
		useConnection := func(duration time.Duration) bool {
			for range duration / time.Second {
				connection.renewAuthorization()
				if time.Sleep(time.Second); !connection.isAuthorized() {
					return false
				}
			}
			return true
		}
		if !useConnection(time.Minute) {
			t.Fatal("the connection expired while its view had the read permission")
		}
		if isRevoked.Store(true); useConnection(authorizationLifetime) {
			t.Errorf("the connection is in use %s after the revocation", authorizationLifetime)
		}
	})
}

func TestSecondPassStartsOnceAnAddressIsSilent(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		views, query := &Client{Timeout: routeTimeout}, Query{Addresses: []string{"balancer"}, Shard: "nl/rtm"}
		storeService(views, "balancer", query.Shard, &modelView{delay: time.Hour})
		stored, _ := views.connections.Load(newConnectionKey("balancer", query))
		stored.(*viewConnection).service = &modelView{name: "current"}
		startTime := time.Now()
		_, err := CallViews(t.Context(), views, query, callModelView)
		if elapsed, expected := time.Since(startTime), retry.HedgeDelay+silenceTimeout; err != nil || elapsed != expected {
			t.Errorf("the read ended after %s with error %v, expected an answer after %s", elapsed, err, expected)
		}
	})
}

func TestSecondPassFollowsAViewOfAnotherVersion(t *testing.T) {
	views, query := &Client{Timeout: time.Hour}, Query{Addresses: []string{"balancer"}, Shard: "nl/rtm"}
	storeService(views, "balancer", query.Shard, new(modelView))
	_, err := CallViews(t.Context(), views, query, func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[string], error) {
		if query.OnlyIfCurrent {
			return nil, entry.Errorf(entry.CodeUnsupportedVersion, "an earlier custody version")
		}
		return callModelView(ctx, service, query)
	})
	testutil.RequireNoError(t, err)
}
