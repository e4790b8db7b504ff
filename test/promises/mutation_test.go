package promises

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/checker"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// mutation changes a valid history into one that violates promise.
type mutation struct {
	promise checker.Promise
	name    string
	apply   func(h *history.Shard)
}

// findFirst panics if nothing matches; recordValidHistory makes sure that something does.
func findFirst[T any](values []T, matches func(T) bool) *T {
	return &values[slices.IndexFunc(values, matches)]
}

func getLast[T any](values []T) *T { return &values[len(values)-1] }

// listReceipts returns the saved appends of the first writer.
func listReceipts(h *history.Shard) (saved []*history.Append) {
	for index, a := range h.Appends {
		if a.Writer == h.Writers[0].ID && a.Outcome == history.Saved {
			saved = append(saved, &h.Appends[index])
		}
	}
	return saved
}

func findFoundRead(h *history.Shard) *history.ViewRead {
	return findFirst(h.ViewReads, func(read history.ViewRead) bool { return read.Row.EventCount > 0 })
}

func findReplicaScan(h *history.Shard) *history.Scan {
	return findFirst(h.Scans, func(scan history.Scan) bool { return scan.IsReplica })
}

// editLog applies edit to the final log. It passes the index of the first entry that matches.
func editLog(h *history.Shard, matches func(*entry.Entry) bool, edit func(records []entry.Record, index int, decoded *entry.Entry) []entry.Record) {
	records, _ := entry.DecodeRecords(1, slices.Concat(h.Pages...)) // The checker has accepted the log.
	var decoded *entry.Entry
	index := slices.IndexFunc(records, func(record entry.Record) bool {
		decoded, _ = entry.Decode(record.Data)
		return matches(decoded)
	})
	h.Pages = [][]byte{nil}
	for _, record := range edit(records, index, decoded) {
		h.Pages[0] = entry.AppendRecord(h.Pages[0], record)
	}
}

func editEntry(h *history.Shard, matches func(*entry.Entry) bool, edit func(*entry.Entry)) {
	editLog(h, matches, func(records []entry.Record, index int, decoded *entry.Entry) []entry.Record {
		edit(decoded)
		records[index].Data = decoded.Encode()
		return records
	})
}

func hasBody(e *entry.Entry) bool { return len(e.Events) > 0 && !e.HasStubs() }

func hasMetCondition(a history.Append) bool {
	return a.Outcome == history.Saved && a.IfLastPosition > 0
}

func hasFailedCondition(a history.Append) bool { return a.Code == string(entry.CodeConditionFailed) }

var mutations = []mutation{
	{checker.DurableReceipt, "receipt with another chain hash", func(h *history.Shard) { listReceipts(h)[0].ChainHash[0] ^= 1 }},
	{checker.DurableReceipt, "receipt of another entry", func(h *history.Shard) { listReceipts(h)[0].Result = listReceipts(h)[1].Result }},
	{checker.DurableReceipt, "receipt with position 0", func(h *history.Shard) { listReceipts(h)[0].Position = 0 }},
	{checker.DurableReceipt, "lost tombstone", func(h *history.Shard) {
		findFirst(h.Erasures, func(erasure history.Erasure) bool { return erasure.Outcome == history.Saved }).Target.KeyHash[0] ^= 1
	}},
	{checker.DurableReceipt, "replica without its content", func(h *history.Shard) { findReplicaScan(h).Markers = nil }},

	{checker.ExactlyOnce, "refused entry in the log", func(h *history.Shard) { listReceipts(h)[0].Outcome = history.Refused }},
	{checker.ExactlyOnce, "entry saved twice", func(h *history.Shard) {
		editLog(h, hasBody, func(records []entry.Record, index int, _ *entry.Entry) []entry.Record {
			return append(records, records[index])
		})
	}},
	{checker.ExactlyOnce, "entries that were never sent", func(h *history.Shard) {
		h.Appends = slices.DeleteFunc(h.Appends, func(a history.Append) bool { return a.Writer == h.Writers[0].ID })
	}},

	{checker.Conditions, "entry saved against its condition", func(h *history.Shard) { findFirst(h.Appends, hasMetCondition).IfLastPosition-- }},
	{checker.Conditions, "refusal of a true condition", func(h *history.Shard) {
		refused := findFirst(h.Appends, hasFailedCondition)
		refused.IfLastPosition = refused.ActualPosition
	}},
	{checker.Conditions, "refusal with a position that has no event of the key", func(h *history.Shard) { findFirst(h.Appends, hasFailedCondition).ActualPosition = 1 << 40 }},

	{checker.RealTimeOrder, "later append at an earlier position", func(h *history.Shard) { listReceipts(h)[0].SentAt = listReceipts(h)[1].DoneAt + 1 }},
	{checker.RealTimeOrder, "writer's entries out of order", func(h *history.Shard) {
		editLog(h, hasBody, func(records []entry.Record, index int, _ *entry.Entry) []entry.Record {
			slices.Reverse(records[index:])
			return records
		})
	}},
	{checker.RealTimeOrder, "stale confirmed head", func(h *history.Shard) { h.Heads[0].MinPosition = 1 << 40 }},

	{checker.SingleOrder, "consumer with a gap", func(h *history.Shard) { h.Deliveries = h.Deliveries[1:] }},
	{checker.SingleOrder, "consumer with a repetition", func(h *history.Shard) { h.Deliveries = append(h.Deliveries, h.Deliveries[0]) }},
	{checker.SingleOrder, "consumer on a fork", func(h *history.Shard) { h.Deliveries[0].Fingerprint++ }},
	{checker.SingleOrder, "signed head beyond the log", func(h *history.Shard) {
		editLog(h, hasBody, func(records []entry.Record, index int, _ *entry.Entry) []entry.Record { return records[:index] })
		h.Deliveries, h.KeyReads = nil, nil
	}},
	{checker.SingleOrder, "key history without an event", func(h *history.Shard) { h.KeyReads[0].Events = h.KeyReads[0].Events[1:] }},
	{checker.SingleOrder, "consumer stopped by a fork", func(h *history.Shard) {
		h.Failures = []history.Failure{{Code: string(entry.CodeForkDetected)}}
	}},

	{checker.VerifiedChain, "altered payload", func(h *history.Shard) { editEntry(h, hasBody, func(e *entry.Entry) { e.Events[0].Payload[0] ^= 1 }) }},
	{checker.VerifiedChain, "altered timestamp", func(h *history.Shard) {
		editLog(h, hasBody, func(records []entry.Record, _ int, _ *entry.Entry) []entry.Record {
			getLast(records).Timestamp++
			return records
		})
	}},
	{checker.VerifiedChain, "head signed by a minority", func(h *history.Shard) {
		h.Heads[0].Note = strings.Join(strings.SplitAfter(h.Heads[0].Note, "\n")[:5], "")
	}},
	{checker.VerifiedChain, "head after the end of its replica set", func(h *history.Shard) { h.Finals[0].ReplicaSets[0].End = 2 }},
	{checker.VerifiedChain, "delivery under a false head", func(h *history.Shard) { h.Deliveries[0].HeadRoot[0] ^= 1 }},

	{checker.MajorityOnly, "receipt during an outage", func(h *history.Shard) {
		saved := listReceipts(h)[0]
		h.Outages = []history.Outage{{Clock: h.Writers[0].Clock, From: saved.SentAt - 1, To: saved.DoneAt + 1}}
	}},

	{checker.Authority, "forged entry saved", func(h *history.Shard) { h.Writers[0].Forgery = "a test" }},
	{checker.Authority, "invalid signature", func(h *history.Shard) { editEntry(h, hasBody, func(e *entry.Entry) { e.Signatures[0].Value[0] ^= 1 }) }},
	{checker.Authority, "valid signature of a key without a grant", func(h *history.Shard) {
		editEntry(h, hasBody, func(e *entry.Entry) {
			e.Signatures = nil
			e.Sign(h.Finals[0].ShardID, entry.GenerateSigner())
		})
	}},
	{checker.Authority, "other content than was sent", func(h *history.Shard) { h.Writers[0].PayloadBytes *= 2 }},
	{checker.Authority, "consumer that alone rejects an entry", func(h *history.Shard) { h.Deliveries[0].RejectedCount = 1 }},

	{checker.ReadYourWrites, "answer below the minimum position", func(h *history.Shard) { findFoundRead(h).MinPosition = 1 << 40 }},

	{checker.ExactViews, "missing row", func(h *history.Shard) { findFoundRead(h).Row = history.Row{} }},
	{checker.ExactViews, "event applied twice", func(h *history.Shard) { findFoundRead(h).Row.EventCount++ }},
	{checker.ExactViews, "wrong payload", func(h *history.Shard) { findFoundRead(h).Row.LastPayload += " " }},
	{checker.ExactViews, "other digest at one position", func(h *history.Shard) { getLast(h.Digests).StateDigest[0] ^= 1 }},
	{checker.ExactViews, "dead row", func(h *history.Shard) { getLast(h.Digests).RowCount++ }},

	{checker.Erasure, "stub that cites no tombstone", func(h *history.Shard) {
		editEntry(h, (*entry.Entry).HasStubs, func(e *entry.Entry) {
			findFirst(e.Events, func(event entry.Event) bool { return event.ErasedBy != 0 }).ErasedBy = 1
		})
	}},
	{checker.Erasure, "content withheld from a consumer", func(h *history.Shard) {
		h.Deliveries[0].Stubs = []history.Stub{{Address: history.Address{Position: listReceipts(h)[0].Position}, ErasedBy: 1}}
	}},
	{checker.Erasure, "erased content on a disk", func(h *history.Shard) {
		editEntry(h, (*entry.Entry).HasStubs, func(e *entry.Entry) {
			writer, number := history.ParseType(e.Events[0].Type)
			for index := range e.Events {
				h.Scans[0].Markers = append(h.Scans[0].Markers, history.EventID{Writer: writer, Number: number, Index: index})
			}
		})
	}},
	{checker.Erasure, "erased content in a key history", func(h *history.Shard) {
		for _, read := range h.KeyReads {
			for index := range read.Events {
				read.Events[index].ErasedBy = 0
			}
		}
	}},

	{checker.Checkpoints, "no verification from the checkpoints", func(h *history.Shard) {
		for index := range h.Consumers {
			h.Consumers[index].Checkpoint = 0
		}
	}},

	{checker.Residency, "content in another country", func(h *history.Shard) { findReplicaScan(h).Country = "de" }},

	{checker.Progress, "operation that never succeeded", func(h *history.Shard) { h.Failures = []history.Failure{{Code: string(entry.CodeTimeout)}} }},
	{checker.Progress, "no final log", func(h *history.Shard) { h.Finals = nil }},
}

// recordValidHistory returns the file of a history in which every mutation finds its subject.
func recordValidHistory(t *testing.T) []byte {
	f := startFixture(t, fixtureOptions{Options: devcluster.Options{ViewCount: 2}})
	load := newFullLoad()
	load.KeyCount, load.AppendTimeout = 20, harness.Timeout
	f.startLoad(load)
	f.MustRun("", "checkpoint", string(mainShard), "--wait-attested")
	h := history.History{}
	harness.WaitUntil(t, "conditions have held and failed, a view has shown a row, and a key's history has shown an erasure", func() bool {
		h.Merge(f.recorder.TakeHistory())
		shard := h[string(mainShard)]
		hasStub := func(read history.KeyRead) bool {
			return slices.ContainsFunc(read.Events, func(event history.Stub) bool { return event.ErasedBy != 0 && event.ErasedBy <= read.ToPosition })
		}
		return slices.ContainsFunc(shard.KeyReads, hasStub) &&
			slices.ContainsFunc(shard.Appends, hasMetCondition) && slices.ContainsFunc(shard.Appends, hasFailedCondition) &&
			slices.ContainsFunc(shard.Erasures, func(erasure history.Erasure) bool { return erasure.Outcome == history.Saved }) &&
			slices.ContainsFunc(shard.ViewReads, func(read history.ViewRead) bool { return read.Row.EventCount > 0 })
	})
	return encodeHistory(t, h, f.finishHistory())
}

func encodeHistory(t *testing.T, fragments ...history.History) []byte {
	var file bytes.Buffer
	encoder := testutil.Must(history.NewEncoder(&file))
	for _, fragment := range fragments {
		testutil.RequireNoError(t, encoder.WriteFragment(fragment))
	}
	testutil.RequireNoError(t, encoder.Close())
	return file.Bytes()
}

func decodeHistory(t *testing.T, file []byte) history.History {
	h := history.History{}
	if err := history.Decode(bytes.NewReader(file), h.Merge); err != nil {
		t.Fatal(err)
	}
	return h
}

func TestCheckerCatchesMutatedHistories(t *testing.T) {
	t.Parallel()
	file := recordValidHistory(t)
	requireNoViolation(t, decodeHistory(t, file), "saved", "compared_digests", "erased_events", "checkpoints")
	for _, promise := range checker.Promises {
		if !slices.ContainsFunc(mutations, func(m mutation) bool { return m.promise == promise }) {
			t.Errorf("no mutation violates %s", promise)
		}
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			h := decodeHistory(t, file)
			m.apply(h[string(mainShard)])
			requireViolation(t, h, m.promise)
		})
	}
}
