package verifier_test

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const retentionVectorsPath = "../testdata/retention_vectors.json"

func TestRetentionVectorsAreFrozen(t *testing.T) {
	const hour = 60 * 60
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	newPolicy := func(period entry.RetentionPeriod, signerTime int64) entry.Entry {
		return entry.Entry{Kind: entry.KindRetention, Retention: &entry.Retention{EraseAfter: period, SignerTime: signerTime}}
	}
	appendStep := func(step entry.Entry, expected entry.Code) {
		t.Helper()
		if step.Validate() == nil && entry.GetCode(verifier.Prepare(log.ID, [][]byte{step.Encode()})[0].CheckSubmission()) != entry.CodeNotSubmittable {
			t.Fatalf("a client can submit a derived %s entry", step.Kind)
		}
		requireVerdictAndState(t, log, log.AppendData(step.Encode()), expected)
	}
	getLastPosition := func() uint64 { return log.CopyVerifier().GetRetention().LastPosition }
	appendCutoff := func(position uint64, change func(*entry.Cutoff), expected entry.Code) {
		t.Helper()
		cutoff := &entry.Cutoff{PreviousPosition: getLastPosition(), Clock: log.GetClock(), Position: position,
			Proof: verifier.BuildAgeProof(log.ID, log.ProveRecord(position, log.GetPosition()), log.GetPosition())}
		if change != nil {
			change(cutoff)
		}
		appendStep(entry.Entry{Kind: entry.KindCutoff, Cutoff: cutoff}, expected)
	}
	appendTombstone := func(previousPosition uint64, key string, position uint64, expected entry.Code) {
		t.Helper()
		tombstone := newKeyTombstone(log, position, key)
		tombstone.Tombstone.PreviousPosition = previousPosition
		appendStep(tombstone, expected)
	}
	const invalid = entry.CodeInvalidTarget
	eraser, operator := log.AddWriter("eraser", entry.PermissionErase), log.AddWriter("operator", entry.PermissionConfigure)
	held, old := log.Admin.AppendEvent("arrived", "held", "1"), log.Admin.AppendEvent("arrived", "old", "2")
	log.Admin.Append(log.NewLegalHold("case", "held"))
	log.AdvanceClock(2 * time.Hour)
	young := log.Admin.AppendEvent("arrived", "young", "3")

	appendCutoff(old, nil, invalid) // There is no policy.
	appendTombstone(1, "old", old, invalid)
	appendWithVerdict(t, eraser, newPolicy(hour, log.GetClock()), entry.CodePermissionDenied)
	appendWithVerdict(t, operator, newPolicy(hour, log.GetClock()), entry.CodePermissionDenied)
	appendWithVerdict(t, log.Admin, newPolicy(hour, 1<<62), "")
	appendTombstone(getLastPosition(), "old", old, invalid) // There is no cutoff.
	appendCutoff(young, nil, invalid)
	appendCutoff(young, func(c *entry.Cutoff) { c.Clock = 1 << 62 }, invalid)
	appendCutoff(young, func(c *entry.Cutoff) { c.Proof.Timestamp = log.GetRecord(old).Timestamp }, invalid)
	for _, change := range []func(*entry.Cutoff){
		func(c *entry.Cutoff) { c.Position = young },
		func(c *entry.Cutoff) { c.Position = 0 },
		func(c *entry.Cutoff) { c.Position = 1 << 63 },
		func(c *entry.Cutoff) { c.Proof = nil },
		func(c *entry.Cutoff) { c.Proof.Path = c.Proof.Path[1:] },
		func(c *entry.Cutoff) { c.PreviousPosition-- },
		func(c *entry.Cutoff) { c.CheckedPosition = log.GetPosition() + 1 },
		func(c *entry.Cutoff) { c.Clock = c.Proof.Timestamp + hour*1e6 - 1 },
	} {
		appendCutoff(old, change, invalid)
	}
	appendCutoff(old, func(c *entry.Cutoff) { c.SweptPosition = old + 1 }, entry.CodeMalformedEntry)
	appendCutoff(old, func(c *entry.Cutoff) { c.Clock = c.Proof.Timestamp + hour*1e6 }, "")
	log.AppendCheckpoint()

	previousPosition := getLastPosition()
	appendTombstone(previousPosition, "young", young, invalid)
	appendTombstone(previousPosition, "old", 0, invalid)
	appendTombstone(previousPosition, "held", held, entry.CodeLegalHold)
	appendTombstone(previousPosition, "old", old, "")
	appendTombstone(previousPosition, "old", old, invalid)
	appendCutoff(old, func(c *entry.Cutoff) { c.Proof, c.SweptPosition, c.CheckedPosition = nil, old, log.GetPosition() }, "")
	log.AppendCheckpoint()

	// A longer policy withdraws the cutoff, and so does the end of the policy.
	log.Admin.Append(logtest.NewReleaseHold("case", "held"))
	appendWithVerdict(t, log.Admin, newPolicy(3*hour, 0), "")
	appendTombstone(getLastPosition(), "held", held, invalid)
	appendCutoff(held, nil, invalid)
	log.AppendCheckpoint()
	appendWithVerdict(t, log.Admin, newPolicy(0, log.GetClock()), "")
	appendCutoff(held, nil, invalid)
	appendWithVerdict(t, log.Admin, newPolicy(entry.MaxRetentionPeriod+1, 0), entry.CodeMalformedEntry)
	appendWithVerdict(t, log.Admin, newPolicy(hour, log.GetClock()), "")

	// An epoch suspends the policy until the next one.
	appendCutoff(old, nil, "")
	requireVerdictAndState(t, log, log.AppendData(log.CopyVerifier().BuildEpoch(1, nil).Data), "")
	appendTombstone(getLastPosition(), "held", held, invalid)
	appendCutoff(old, nil, invalid)
	appendWithVerdict(t, log.Admin, newPolicy(hour, log.GetClock()), "")
	appendCutoff(old, nil, "")
	port := log.OpenPort("nl/rtm")
	if inherited := port.CopyVerifier().GetRetention(); inherited != (verifier.Retention{}) {
		t.Errorf("the port has the policy %+v, expected none", inherited)
	}
	log.Compact()
	requireFrozenLogs(t, retentionVectorsPath, log, port)
}
