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
				outbox, payloads := openOutbox(t, t.TempDir()), make([]string, entryCount)
				for index := range payloads {
					payloads[index] = strconv.Itoa(index)
				}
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
