package client_test

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// proposeFasterReplica returns the Behavior.AlterMessage of a slow replica.
func proposeFasterReplica(name string) func(proto.Message) {
	return func(message proto.Message) {
		switch response := message.(type) {
		case *api.AppendResponse:
			response.MoveTo, response.IsSlow = name, true
		case *api.GetLeaderResponse:
			response.MoveTo = name
		}
	}
}

func TestWriterAndOutboxLeaveASlowReplicaThatHasSavedTheirEntries(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		for _, slow := range f.Nodes[1:] {
			slow.SetBehavior(fakecluster.Behavior{AlterMessage: proposeFasterReplica(f.Nodes[0].Name), InterceptAppend: func(data []byte, handle appendHandler) *api.AppendResult {
				handle(data)
				return nil
			}})
		}
		f.Nodes[0].SetBehavior(fakecluster.Behavior{IsDown: true})
		writer, outbox := f.newWriter(client.WriterOptions{}), openOutbox(t, t.TempDir())
		testutil.RequireNoError(t, writer.Connect(t.Context()))
		f.Nodes[0].SetBehavior(fakecluster.Behavior{})
		startTime := time.Now()
		f.requireSaved(writer, "appended")
		enqueuePayloads(t, outbox, "uploaded")
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
		if f.requirePayloads("appended", "uploaded"); time.Since(startTime) > time.Second {
			t.Errorf("the receipts took %s, expected at most 1s", time.Since(startTime))
		}
	})
}

func TestWriterAndOutboxThatReachOnlyASlowReplicaSave(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.SetBehavior(fakecluster.Behavior{IsDown: true})
		f.Nodes[2].SetBehavior(fakecluster.Behavior{AlterMessage: proposeFasterReplica(f.Nodes[0].Name)})
		writer, outbox := f.newWriter(client.WriterOptions{}), openOutbox(t, t.TempDir())
		f.requireSaved(writer, "first")
		f.requireSaved(writer, "second")
		enqueuePayloads(t, outbox, "uploaded")
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
		f.requirePayloads("first", "second", "uploaded")
	})
}

func listNumberedPayloads(count int) (payloads []string) {
	for index := range count {
		payloads = append(payloads, strconv.Itoa(index))
	}
	return payloads
}

func TestStreamedUploadSavesEachEntryOnceAfterAFailedAttempt(t *testing.T) {
	const entryCount, failingAttempt = 1200, 1000
	for name, fail := range map[string]func([]byte, appendHandler) *api.AppendResult{
		"refused": func([]byte, appendHandler) *api.AppendResult {
			return &api.AppendResult{Outcome: api.Outcome_OUTCOME_REFUSED, Error: &api.Error{Code: string(entry.CodeOverloaded)}}
		},
		"saved without an answer": func(data []byte, handle appendHandler) *api.AppendResult {
			handle(data)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
				var attemptCount, maxID atomic.Uint64
				f.SetBehavior(fakecluster.Behavior{
					InterceptAppend: func(data []byte, handle appendHandler) *api.AppendResult {
						if attemptCount.Add(1) == failingAttempt {
							return fail(data, handle)
						}
						return handle(data)
					},
					AlterMessage: func(message proto.Message) {
						if response, ok := message.(*api.AppendResponse); ok && len(response.Results) > 0 {
							maxID.Store(max(maxID.Load(), response.Results[0].Id))
						}
					},
				})
				outbox, payloads := openOutbox(t, t.TempDir()), listNumberedPayloads(entryCount)
				enqueuePayloads(t, outbox, payloads...)
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
				// The IDs of each call start at 0.
				if f.requirePayloads(payloads...); maxID.Load() == 0 {
					t.Error("no response began at an ID above 0, expected an append stream")
				}
			})
		})
	}
}

func TestWriterLeavesASlowReplicaForOneThatRefusedItsConnection(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		f.requireSaved(f.newWriter(client.WriterOptions{}), "first")
		f.SetBehavior(fakecluster.Behavior{IsDown: true})
		time.AfterFunc(time.Second, func() {
			f.Nodes[1].SetBehavior(fakecluster.Behavior{
				AlterMessage: proposeFasterReplica(f.Nodes[0].Name), InterceptAppend: func([]byte, appendHandler) *api.AppendResult { return nil },
			})
		})
		writer := f.newWriter(client.WriterOptions{})
		testutil.RequireNoError(t, writer.Connect(t.Context()))
		f.Nodes[0].SetBehavior(fakecluster.Behavior{})
		startTime := time.Now()
		if f.requireSaved(writer, "second"); time.Since(startTime) > time.Second {
			t.Errorf("the receipt took %s, expected at most 1s", time.Since(startTime))
		}
	})
}

func TestStreamedUploadFollowsTheCredit(t *testing.T) {
	// The first call and the initial credit end before firstCheckedID.
	const entryCount, firstCheckedID, credit = 1200, 600, 8
	runInVirtualTime(t, 1, func(t *testing.T, f *fixture) {
		var maxResultCount atomic.Int64
		f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			if response, ok := message.(*api.AppendResponse); ok && len(response.Results) > 0 {
				if response.CreditEntries = credit; response.Results[0].Id >= firstCheckedID {
					maxResultCount.Store(max(maxResultCount.Load(), int64(len(response.Results))))
				}
			}
		}})
		outbox := openOutbox(t, t.TempDir())
		enqueuePayloads(t, outbox, listNumberedPayloads(entryCount)...)
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
		if count := maxResultCount.Load(); count != credit {
			t.Errorf("the largest request had %d entries, expected the credit of %d", count, credit)
		}
	})
}
