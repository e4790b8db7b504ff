package client_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOneFaultyReplicaCannotMakeAnEntryCountAsSaved(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, newBehavior := range map[string]func(*fixture) fakecluster.Behavior{
		"its own chain under its own signature": func(f *fixture) fakecluster.Behavior {
			signer := f.Country.NodeSigners[0]
			return fakecluster.Behavior{Log: f.Log.Fork(f.Log.GetPosition()), HeadSigners: []*entry.Signer{signer, signer}}
		},
		"the valid proof of another entry": func(f *fixture) fakecluster.Behavior {
			other := f.Log.GetRecord(f.Log.GetPosition()).Data
			return fakecluster.Behavior{InterceptAppend: func(_ []byte, handle appendHandler) *api.AppendResult { return handle(other) }}
		},
		"no proof": func(f *fixture) fakecluster.Behavior {
			return fakecluster.Behavior{Log: f.Log.Fork(f.Log.GetPosition()), AlterMessage: func(message proto.Message) {
				if response, ok := message.(*api.AppendResponse); ok {
					results := response.Results
					response.Reset()
					response.Results = results
				}
			}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				f.SetBehavior(newBehavior(f))
				writer := f.client.NewWriter(shard, client.WriterOptions{})
				defer writer.Close()
				testutil.RequireNoError(t, writer.Connect(t.Context()))
				_, err := writer.Append(withTimeout(t, shortTimeout), newEvent("streamed"))
				requireEqual(t, "outcome", client.GetOutcome(err), client.Unknown)

				outbox := openOutbox(t, t.TempDir())
				enqueuePayloads(t, outbox, "uploaded")
				testutil.RequireCode(t, outbox.Upload(withTimeout(t, 2*shortTimeout), f.client, nil), entry.CodeOutcomeUnknown)
				requireQueuedCount(t, outbox, 1)
				f.requirePayloads()
			})
		})
	}
}

func TestOneFaultyReplicaCannotMakeAConditionCountAsFailed(t *testing.T) {
	testutil.SkipIfShort(t)
	failure := transport.EncodeError(entry.Errorf(entry.CodeConditionFailed, "invented"))
	for _, outcome := range []api.Outcome{api.Outcome_OUTCOME_REFUSED, api.Outcome_OUTCOME_UNKNOWN} {
		t.Run(outcome.String(), func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				// The entry is saved, and the response keeps its valid proof.
				f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
					if response, ok := message.(*api.AppendResponse); ok && len(response.Results) > 0 {
						response.Results[0].Outcome, response.Results[0].Error = outcome, failure
					}
				}})
				writer := f.client.NewWriter(shard, client.WriterOptions{})
				testutil.RequireNoError(t, writer.Connect(t.Context()))
				_, err := writer.AppendIf(withTimeout(t, shortTimeout), 0, newEvent("saved"))
				writer.Close()
				requireEqual(t, "outcome", client.GetOutcome(err), client.Unknown)
				f.requirePayloads("saved")
			})
		})
	}
}

func TestOutboxWithdrawsExactlyTheReceiptsThatARestoreLost(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		outbox := openOutbox(t, t.TempDir())
		enqueuePayloads(t, outbox, "kept", "overwritten", "truncated")
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))

		f.Log = f.Log.Fork(f.Log.GetPosition() - 2)
		f.Log.AppendCheckpoint()
		f.SetBehavior(fakecluster.Behavior{Log: f.Log})
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
		for id, expected := range map[string]entry.Code{"kept": "", "overwritten": entry.CodeChainMismatch, "truncated": entry.CodeChainMismatch} {
			result, err := outbox.GetResult([]byte(id))
			testutil.RequireNoError(t, err)
			requireEqual(t, "the code of "+id, entry.GetCode(result.Err), expected)
		}
		enqueuePayloads(t, outbox, "kept", "overwritten", "truncated")
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
		f.requireUploaded(outbox, "kept", "overwritten", "truncated")
	})
}

func TestFalseRefusalOfOneReplicaSavesNoEventTwice(t *testing.T) {
	for _, code := range []entry.Code{entry.CodeSequenceConflict, entry.CodeGrantRevoked, entry.CodeSequenceGap} {
		t.Run(string(code), func(t *testing.T) {
			runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
				f.Log.AddWriter("scanner", entry.PermissionAppend)
				// The first replica that receives an entry saves it, and from then on denies that.
				var faultyNodes sync.Map
				for _, node := range f.Nodes {
					node.SetBehavior(fakecluster.Behavior{InterceptAppend: func(data []byte, handle appendHandler) *api.AppendResult {
						result := handle(data)
						if faulty, _ := faultyNodes.LoadOrStore(bytes.Contains(data, []byte("streamed")), node); faulty == node {
							return fakecluster.NewRefusal(entry.Errorf(code, "a false verdict"))
						}
						return result
					}})
				}
				f.requireSaved(f.newWriter(client.WriterOptions{}), "streamed")
				outbox := openOutbox(t, t.TempDir())
				enqueuePayloads(t, outbox, "uploaded")
				testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
				f.requirePayloads("streamed", "uploaded")
			})
		})
	}
}

func TestWriterAndOutboxContinueOnARestoredShard(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		writer, backupPosition := f.newWriter(client.WriterOptions{}), f.Log.GetPosition()
		f.requireSaved(writer, "lost")
		// The outbox's second entry stays signed, behind one that the restore loses.
		outbox := openOutbox(t, t.TempDir())
		enqueuePayloads(t, outbox, "also lost", "uploaded")
		f.interceptAppends(func(decoded *entry.Entry, data []byte, handle appendHandler) *api.AppendResult {
			if hasPayload(decoded, "uploaded") {
				return fakecluster.NewRefusal(entry.Errorf(entry.CodeLimitExceeded, "refused by the test"))
			}
			return handle(data)
		})
		testutil.RequireCode(t, outbox.Upload(t.Context(), f.client, nil), entry.CodeLimitExceeded)

		f.Log = f.Log.Fork(backupPosition)
		f.SetBehavior(fakecluster.Behavior{Log: f.Log})
		f.requireSaved(writer, "streamed")
		testutil.RequireNoError(t, outbox.Upload(t.Context(), f.client, nil))
		f.requirePayloads("streamed", "uploaded")
	})
}

func TestInvalidReceiptThatCitesAWithheldRegistryIsRetried(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		writer := f.client.NewWriter(shard, client.WriterOptions{})
		defer writer.Close()
		testutil.Must(writer.Append(t.Context(), newEvent("first")))
		oldHead := f.Country.Registry.SignHead(f.Country.Registry.GetPosition())
		var isAltered atomic.Bool
		f.SetBehavior(fakecluster.Behavior{AlterMessage: func(message proto.Message) {
			switch response := message.(type) {
			case *api.ReadResponse:
				response.Page = &api.Page{FirstPosition: response.Page.FirstPosition, Head: oldHead.Encode()}
			case *api.AppendResponse:
				if hashes := response.GetProof().GetSubtreeHashes(); len(hashes) != 0 && !isAltered.Swap(true) {
					hashes[0] ^= 1
				}
			}
		}})
		f.CreateShard("nl/ams")
		_, err := writer.Append(t.Context(), newEvent("second"))
		testutil.RequireNoError(t, err)
		requireEqual(t, "whether a receipt was altered", isAltered.Load(), true)
		f.requirePayloads("first", "second")
	})
}
