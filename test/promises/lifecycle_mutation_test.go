package promises

import (
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/test/promises/checker"
	"github.com/ridgeway-exchange/chainlog/test/promises/history"
)

// openedPort is the first port that openPort adds to mainShard and countryShard.
const openedPort = "nl/p02"

// lifecycleMutation changes a valid history so that the checker must report a violation of promise that contains text.
type lifecycleMutation struct {
	promise checker.Promise
	text    string
	apply   func(country, port *history.Shard)
}

func hasKind(kind entry.Kind) func(*entry.Entry) bool {
	return func(e *entry.Entry) bool { return e.Kind == kind }
}

// findEntry returns the first entry of the final log that matches.
func findEntry(h *history.Shard, matches func(*entry.Entry) bool) (found *entry.Entry) {
	editEntry(h, matches, func(e *entry.Entry) { found = e })
	return found
}

func extendLog(h *history.Shard, entries ...*entry.Entry) {
	editLog(h, hasKind(entry.KindGenesis), func(records []entry.Record, _ int, _ *entry.Entry) []entry.Record {
		for _, e := range entries {
			records = append(records, entry.Record{Timestamp: getLast(records).Timestamp, Data: e.Encode()})
		}
		return records
	})
}

// findRoutedEntry returns the first entry in h of a writer that addressed the port before it opened.
func findRoutedEntry(h *history.Shard) *entry.Entry {
	routed := findFirst(h.Writers, func(writer history.Writer) bool { return writer.RoutedPort != "" })
	return findEntry(h, func(e *entry.Entry) bool {
		if len(e.Events) == 0 {
			return false
		}
		writer, _ := history.ParseType(e.Events[0].Type)
		return writer == routed.ID
	})
}

func isCompleteOwnRead(read history.OwnRead) bool { return read.To != 0 && len(read.Positions) > 0 }

var lifecycleMutations = []lifecycleMutation{
	{checker.Erasure, "which has a legal hold", func(country, _ *history.Shard) {
		hold := findEntry(country, hasKind(entry.KindLegalHold))
		extendLog(country, hold, &entry.NewTombstones([]entry.Target{{KeyHash: hold.LegalHold.KeyHashes[0]}})[0])
	}},
	{checker.Authority, "which is not open", func(country, _ *history.Shard) {
		extendLog(country, &entry.Entry{Kind: entry.KindReleaseHold, ReleaseHold: &entry.ReleaseHold{}})
	}},
	{checker.DurableReceipt, "no legal hold, release or revocation", func(country, _ *history.Shard) {
		findFirst(country.Changes, func(change history.Result) bool { return change.Outcome == history.Saved }).ChainHash[0] ^= 1
	}},
	{checker.Erasure, "is not due", func(country, _ *history.Shard) {
		editEntry(country, hasKind(entry.KindRetention), func(e *entry.Entry) { e.Retention.EraseAfter *= 1 << 20 })
	}},
	{checker.Erasure, "neither erased nor held", func(country, _ *history.Shard) {
		extendLog(country, &entry.Entry{Kind: entry.KindCutoff, Cutoff: &entry.Cutoff{SweptPosition: 1 << 40, CheckedPosition: 1 << 40}})
	}},
	{checker.Residency, "to a key with read-own", func(country, _ *history.Shard) { findFirst(country.OwnReads, isCompleteOwnRead).Grants = nil }},
	{checker.SingleOrder, "omitted the own position", func(country, _ *history.Shard) { findFirst(country.OwnReads, isCompleteOwnRead).Positions = nil }},
	{checker.Authority, "revoked in the whole country", func(country, _ *history.Shard) {
		country.RevokedKeys[0] = findEntry(country, hasKind(entry.KindGenesis)).Signatures[0].PublicKey
	}},
	{checker.ExactlyOnce, "of the country's shard", func(country, port *history.Shard) { extendLog(port, findRoutedEntry(country)) }},
	{checker.SingleOrder, "after the split", func(country, _ *history.Shard) { extendLog(country, findRoutedEntry(country)) }},
	{checker.RealTimeOrder, "is in the port, but", func(country, port *history.Shard) {
		later := findRoutedEntry(port)
		later.Events[0].Type += "ffff"
		extendLog(country, later)
	}},
	{checker.DurableReceipt, "accepted the loss after", func(country, _ *history.Shard) { country.Losses = []history.Loss{{Position: 1}} }},
	{checker.SingleOrder, "is not the log before it", func(country, _ *history.Shard) {
		extendLog(country, &entry.Entry{Kind: entry.KindEpoch, Epoch: &entry.Epoch{Number: 1, BaseSize: 1}})
	}},
	{checker.SingleOrder, "has number 1, after 1", func(country, _ *history.Shard) {
		epoch := &entry.Entry{Kind: entry.KindEpoch, Epoch: &entry.Epoch{Number: 1, BaseSize: 1}}
		extendLog(country, epoch, epoch)
	}},
}

func TestCheckerCatchesMutatedPortsHoldsRetentionAndOwnReads(t *testing.T) {
	t.Parallel()
	c := newCampaign(startFixture(t, fixtureOptions{Options: devcluster.Options{Shards: []entry.ShardName{mainShard, countryShard}, ReplicaCount: 1}}))
	load := newLevel2Load()
	load.AppendTimeout, load.ConditionalRate, load.CompactInterval, load.ForgeInterval = harness.Timeout, 0, 0, 0
	c.startLoad(load)
	c.eraseByAge(func() {})
	c.openPort(func() {})
	recorded := history.History{}
	harness.WaitUntil(t, "a hold has refused an erasure, and the broker has read its events", func() bool {
		recorded.Merge(c.recorder.TakeHistory())
		country := recorded[string(countryShard)]
		return slices.ContainsFunc(country.OwnReads, isCompleteOwnRead) &&
			slices.ContainsFunc(country.Erasures, func(erasure history.Erasure) bool { return erasure.Code == string(entry.CodeLegalHold) })
	})
	recorded.Merge(c.finishHistory())
	requireNoViolation(t, recorded)
	file := encodeHistory(t, recorded)
	for _, m := range lifecycleMutations {
		t.Run(m.text, func(t *testing.T) {
			h := decodeHistory(t, file)
			delete(h, string(mainShard))
			m.apply(h[string(countryShard)], h[openedPort])
			for _, report := range checker.Check(h) {
				if violations := report.Violations[m.promise]; violations != nil && strings.Contains(strings.Join(violations.Examples, "\n"), m.text) {
					return
				}
			}
			t.Errorf("the checker found no such violation of %s", m.promise)
		})
	}
}
