package verifier_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func listNamedKeys(names ...string) (keys []entry.PublicKey) {
	for _, name := range names {
		keys = append(keys, getNamedKey(name))
	}
	return keys
}

// buildBackfillLogs checks each rule once, in a country's shard and in a port that inherits from it.
func buildBackfillLogs(t *testing.T) (log, port *logtest.Log) {
	log = logtest.NewCountry(t, "nl").CreateShard("nl")
	writers := map[string]*logtest.Writer{}
	for _, name := range []string{"early", "late", "rescued", "broker", "absent's copy", "rescued's copy", "broker's copy", "inherited copy"} {
		writers[name] = requireGrantVerdict(t, log.Admin, name, name, 2, "")
	}
	terminal := requireGrantVerdict(t, writers["rescued"], "terminal", "terminal", 1, "")
	revokeKey := func(signer *logtest.Writer, name string) *entry.Entry {
		signed := signer.SignRevocation(getNamedKey(name))
		requireVerdict(t, signer.Log.AppendData(signed.Encode()), "")
		return signed
	}
	requireBackfillVerdict := func(expected entry.Code, grants ...entry.BackfilledGrant) {
		t.Helper()
		requireVerdict(t, log.AppendData(keyhistory.EncodeBackfill(grants...)), expected)
	}
	writers["early"].Rotate(writers["early"], logtest.NewSigner("first thief"))
	writers["late"].Rotate(writers["late"], logtest.NewSigner("intermediate"))
	writers["rescued"].Rotate(writers["rescued"], logtest.NewSigner("second thief"))
	log.TrackKeys()
	writers["late"].Rotate(writers["late"], logtest.NewSigner("third thief"))
	log.Admin.Rotate(writers["rescued"], logtest.NewSigner("replacement"))
	revokeKey(log.Admin, "early")
	revokeKey(log.Admin, "absent")
	revokeKey(terminal, "late")
	log.Admin.Reinstate(revokeKey(log.Admin, "reinstated"))
	reinstated := requireGrantVerdict(t, log.Admin, "reinstated", "reinstated", 2, "")

	grants := []entry.BackfilledGrant{
		{Position: writers["early"].Grant, FormerKeys: listNamedKeys("early")},
		{Position: writers["late"].Grant, FormerKeys: listNamedKeys("late")},
		{Position: writers["rescued"].Grant, FormerKeys: listNamedKeys("rescued")},
		{Position: writers["absent's copy"].Grant, IssuerKeys: listNamedKeys("absent")},
		{Position: writers["rescued's copy"].Grant, IssuerKeys: listNamedKeys("second thief", "rescued")},
		{Position: writers["broker's copy"].Grant, IssuerKeys: listNamedKeys("broker")},
		{Position: writers["inherited copy"].Grant, IssuerKeys: listNamedKeys("other")},
		{Position: reinstated.Grant, IssuerKeys: listNamedKeys("other")},
	}
	requireBackfillVerdict(entry.CodeMalformedEntry, grants[1], grants[0])
	requireBackfillVerdict(entry.CodeMalformedEntry, entry.BackfilledGrant{Position: terminal.Grant, ReplacedCount: 1})
	requireBackfillVerdict(entry.CodeInvalidTarget, entry.BackfilledGrant{Position: log.GetPosition()})
	requireBackfillVerdict(entry.CodeInvalidTarget, entry.BackfilledGrant{Position: terminal.Grant, IssuerKeys: listNamedKeys("other")})
	requireFillerVerdict(t, writers["early"], "")
	requireBackfillVerdict("", grants...)
	requireBackfillVerdict(entry.CodeInvalidTarget, grants[1])
	requireBackfillVerdict(entry.CodeInvalidTarget, grants[5])
	requireFillerVerdict(t, writers["early"], entry.CodeGrantRevoked)
	requireFillerVerdict(t, writers["absent's copy"], entry.CodeGrantRevoked)
	requireFillerVerdict(t, writers["late"], "")
	requireFillerVerdict(t, reinstated, "")
	requireBackfillVerdict("")
	requireBackfillVerdict(entry.CodeInvalidTarget)
	requireBackfillVerdict(entry.CodeInvalidTarget, entry.BackfilledGrant{Position: writers["broker"].Grant, IssuerKeys: listNamedKeys("other")})
	log.AppendCheckpoint()

	// Copies follow the key that controls their broker's grant.
	revokeKey(log.Admin, "rescued")
	requireFillerVerdict(t, writers["rescued"], "")
	requireFillerVerdict(t, writers["rescued's copy"], "")
	writers["late"].Rotate(writers["late"], logtest.NewSigner("broker"))
	revokeKey(log.Admin, "late")
	requireFillerVerdict(t, writers["late"], entry.CodeGrantRevoked)
	requireFillerVerdict(t, writers["broker's copy"], "")
	log.Admin.Rotate(writers["broker"], logtest.NewSigner("successor"))
	revokeKey(log.Admin, "successor")
	requireFillerVerdict(t, writers["broker's copy"], entry.CodeGrantRevoked)
	terminal.Reinstate(revokeKey(terminal, "charged"))

	port = log.OpenPort("nl/rtm")
	revokeKey(port.GetInheritedWriter(terminal), "charged in the port")
	requireFillerVerdict(t, port.GetInheritedWriter(writers["inherited copy"]), "")
	revokeKey(port.Admin, "other")
	requireFillerVerdict(t, port.GetInheritedWriter(writers["inherited copy"]), entry.CodeGrantRevoked)
	port.AppendCheckpoint()
	return log, port
}

func TestBackfillVectorsAreFrozen(t *testing.T) {
	log, port := buildBackfillLogs(t)
	requireFrozenLogs(t, backfillVectorsPath, log, port)
}

func TestClientCannotSubmitABackfill(t *testing.T) {
	if verifier.Prepare(entry.Hash{}, [][]byte{keyhistory.EncodeBackfill()})[0].CheckSubmission() == nil {
		t.Fatal("CheckSubmission accepted a backfill entry")
	}
}
