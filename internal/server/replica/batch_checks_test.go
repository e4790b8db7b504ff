package replica

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestProposalsGetTheSameVerdictsAloneAndAcrossShards(t *testing.T) {
	log := logtest.NewLog(t)
	valid := Submission{Prepared: &verifier.Prepared{Data: log.Admin.Sign(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{log.Admin.NewEvent("scanned", "key", "payload")}})}}
	data := (&Proposal{timestamp: 7, bundles: []*bundle{newBundle(1, []Submission{{Prepared: &verifier.Prepared{Data: []byte("malformed")}}, valid})}}).appendEncoding(nil)
	buildProposals := func() []*Proposal {
		forwarded := &bundle{data: newBundle(1, []Submission{valid, valid}).data, entryCount: 2}
		return []*Proposal{newReceivedProposal(log.ID, data[:len(data)-1]), newReceivedProposal(entry.Hash{1}, data), newReceivedProposal(log.ID, data), {shardID: log.ID, bundles: []*bundle{forwarded}}}
	}
	batched := buildProposals()
	PrepareProposals(batched)
	for i, expected := range buildProposals() {
		expected.Prepare()
		batched[i].Prepare()
		if batched[i].timestamp != expected.timestamp || (expected.prepared[1].Err == nil) != (i >= 2) ||
			!slices.EqualFunc(batched[i].prepared, expected.prepared, func(a, b *verifier.Prepared) bool { return a.Digest == b.Digest && (a.Err == nil) == (b.Err == nil) }) {
			t.Errorf("proposal %d has other verdicts than expected", i)
		}
	}
}

func TestBatchOfHeadSignaturesAcceptsOnlyValidOnes(t *testing.T) {
	g := newHeadGroup(t)
	g.startCollector(2, logtest.NewSigner("another key"))
	g.collectors[1].AddLocal(5, entry.Hash{1})
	var messages []*HeadMessage
	for _, node := range []NodeID{2, 3} {
		data := bytes.Join(g.collectors[node].AddLocal(5, entry.Hash{1}).Messages[0].Parts, nil)
		messages = append(messages, testutil.Must(g.collectors[1].DecodeMessage(node, data)))
	}
	CheckHeadMessages(messages)
	if messages[0].Deliver().Head != nil || !messages[1].head.isChecked || messages[1].Deliver().Head == nil {
		t.Fatal("expected a head from the second signature only")
	}
}
