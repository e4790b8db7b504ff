package subscriber

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

func TestRedirectedRelayIsJudgedByAHeadThatArrivesAfterItsStreamStarts(t *testing.T) {
	const headSize = 100
	for name, test := range map[string]struct {
		recordCount        uint32
		isVerificationSlow bool
	}{
		"stalled":                      {1, false},
		"stalled, slow verification":   {1, true},
		"caught up":                    {headSize, false},
		"caught up, slow verification": {headSize, true},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				s := &Subscriber{ctx: t.Context()}
				streamContext, cancel := context.WithCancelCause(s.ctx)
				stream := &pageStream{Subscriber: s, sender: sender{"relay", cancel}, kind: redirectedRelay}
				s.stream.Store(stream)
				go s.replaceLaggingSources()
				synctest.Wait()
				s.queue.addPage(Page{Page: &api.Page{FirstPosition: 1, RecordCount: test.recordCount}, sender: &stream.sender})
				if test.isVerificationSlow {
					wait.Sleep(s.ctx, 2*minLagWindow)
				}
				s.ObserveHead(headSize)
				<-streamContext.Done()
				err := context.Cause(streamContext)
				if test.recordCount == headSize && !errors.Is(err, errRestart) {
					t.Errorf("the stream ended with %q, expected errRestart", err)
				} else if test.recordCount < headSize && entry.GetCode(err) != entry.CodeUnavailable {
					t.Errorf("the stream ended with %q, expected CodeUnavailable", err)
				}
			})
		})
	}
}

func TestStreamThatWasCutOffWhileItConnectedGivesTheNextMoreTime(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const handshakeTime = 3 * minLagWindow
		s := &Subscriber{ctx: t.Context()}
		s.ObserveHead(100)
		go s.replaceLaggingSources()
		for range 3 {
			streamContext, cancel := context.WithCancelCause(s.ctx)
			s.stream.Store(&pageStream{Subscriber: s, sender: sender{"replica", cancel}})
			if wait.Sleep(streamContext, handshakeTime) {
				return
			}
		}
		t.Fatalf("no stream lasted for its handshake of %s", handshakeTime)
	})
}
