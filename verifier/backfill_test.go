package verifier_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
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
	log = logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl").CreateShard("nl")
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

func signWithFormerKeys(signer *logtest.Writer, name string, formerNames ...string) []byte {
	signed := signer.SignRevocation(getNamedKey(name))
	signed.RevokeKey.FormerKeys, signed.Signatures = listNamedKeys(formerNames...), nil
	signed.Sign(entry.Hash{}, signer.Signers[0])
	return signed.Encode()
}

func TestFormerKeyVectorsAreFrozen(t *testing.T) {
	log := logtest.NewCountryAtLevel(t, entry.FeatureLevelRecordedFacts, "nl").CreateShard("nl")
	broker := requireGrantVerdict(t, log.Admin, "broker", "broker", 2, "")
	copies := map[string]*logtest.Writer{}
	var grants []entry.BackfilledGrant
	for _, name := range []string{"early", "broker", "inherited"} {
		copies[name] = requireGrantVerdict(t, log.Admin, name+" copy", name+" copy", 2, "")
		grants = append(grants, entry.BackfilledGrant{Position: copies[name].Grant, IssuerKeys: listNamedKeys(name)})
	}
	// A signer that is no ancestor of a copy ends it neither before nor after the backfill.
	requireVerdict(t, log.AppendData(signWithFormerKeys(broker, "first", "broker")), "")
	requireVerdict(t, log.AppendData(signWithFormerKeys(log.Admin, "second", "early")), "")
	log.AppendCheckpoint()
	requireVerdict(t, log.AppendData(keyhistory.EncodeBackfill(grants...)), "")
	requireFillerVerdict(t, copies["early"], entry.CodeGrantRevoked)
	requireVerdict(t, log.AppendData(signWithFormerKeys(broker, "third", "broker")), "")
	stranger := requireGrantVerdict(t, log.Admin, "stranger", "stranger", 2, "")
	requireVerdict(t, log.AppendData(signWithFormerKeys(stranger, "stranger", "broker")), "")
	requireFillerVerdict(t, copies["broker"], "")

	key, names := getNamedKey("successor"), slices.Repeat([]string{"broker"}, entry.MaxRevocationFormerKeys+1)
	withEmptyList := bytes.Replace(signWithFormerKeys(log.Admin, "successor"), key[:], slices.Concat(make([]byte, len(key)+1), key[:]), 1)
	withZeroKey := bytes.Replace(signWithFormerKeys(log.Admin, "successor", "broker"), key[:], make([]byte, len(key)), 1)
	for _, data := range [][]byte{withEmptyList, withZeroKey, signWithFormerKeys(log.Admin, "successor", names...)} {
		requireVerdict(t, log.AppendData(data), entry.CodeMalformedEntry)
	}
	requireVerdict(t, log.AppendData(signWithFormerKeys(log.Admin, "successor", names[1:]...)), "")
	requireFillerVerdict(t, copies["broker"], entry.CodeGrantRevoked)
	// A listed key keeps its own grants, and is not barred.
	requireFillerVerdict(t, broker, "")
	requireGrantVerdict(t, log.Admin, "broker", "broker", 2, "")

	port := log.OpenPort("nl/rtm")
	requireFillerVerdict(t, port.GetInheritedWriter(copies["inherited"]), "")
	requireVerdict(t, port.AppendData(signWithFormerKeys(port.Admin, "fourth", "unknown", "inherited")), "")
	requireFillerVerdict(t, port.GetInheritedWriter(copies["inherited"]), entry.CodeGrantRevoked)
	port.AppendCheckpoint()
	requireFrozenLogs(t, formerKeyVectorsPath, log, port)
}

func TestOnlyOperatorsListFormerKeys(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	log.TrackKeys()
	broker := requireGrantVerdict(t, log.Admin, "broker", "broker", 2, "")
	state := log.CopyVerifier()
	for _, signer := range []*logtest.Writer{log.Admin, broker} {
		prepared := verifier.Prepare(state.GetShardID(), [][]byte{signWithFormerKeys(signer, "revoked", "rival")})
		if err := state.CheckAuthority(&prepared[0], state.GetTimestamp()); (err == nil) != (signer == log.Admin) {
			t.Errorf("admission under grant %d returned %v, expected a refusal only for the broker", signer.Grant, err)
		}
	}
}

func TestClientCannotSubmitABackfill(t *testing.T) {
	if verifier.Prepare(entry.Hash{}, [][]byte{keyhistory.EncodeBackfill()})[0].CheckSubmission() == nil {
		t.Fatal("CheckSubmission accepted a backfill entry")
	}
}

// newLogWithLinkedCopy returns a shard with a flattened copy whose issuer key is that of "broker".
func newLogWithLinkedCopy(t *testing.T) (*logtest.Log, *logtest.Writer) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	copied := requireGrantVerdict(t, log.Admin, "copy", "copy", 2, "")
	requireVerdict(t, log.AppendData(keyhistory.EncodeBackfill(entry.BackfilledGrant{Position: copied.Grant, IssuerKeys: listNamedKeys("broker")})), "")
	return log, copied
}

func TestRevocationWithoutFormerKeysDoesNotHideAReplacedSigner(t *testing.T) {
	log, copied := newLogWithLinkedCopy(t)
	forwarded := testutil.Must(entry.Decode(signWithFormerKeys(log.Admin, "successor", "broker")))
	requireVerdict(t, log.AppendData(signWithFormerKeys(log.Admin, "successor")), "")
	log.Admin.Rotate(log.Admin, logtest.NewSigner("new operator"))
	requireFillerVerdict(t, copied, "")
	countMissedGrants := func() int {
		state := log.CopyVerifier()
		return len(state.GetRevocations().ListMissedGrants(&verifier.Revocation{RevokeKey: *forwarded.RevokeKey}, state.GetTimestamp()))
	}
	if count := countMissedGrants(); count != 1 {
		t.Fatalf("got %d missed grants, expected the live copy", count)
	}
	requireVerdict(t, log.AppendData(signWithFormerKeys(log.Admin, "successor", "broker")), "")
	if count := countMissedGrants(); count != 0 {
		t.Fatalf("got %d missed grants after the new operator has signed, expected 0", count)
	}
}

func TestLeaderCannotEndAGrantByInventingItsIssuerKeyBeforeTheFinalBackfill(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	writer := requireGrantVerdict(t, log.Admin, "writer", "writer", 1, "")
	log.AppendData(keyhistory.EncodeBackfill(entry.BackfilledGrant{Position: writer.Grant, IssuerKeys: listNamedKeys("stolen")}))
	requireVerdict(t, log.AppendData(signWithFormerKeys(log.Admin, "stolen")), "")
	testutil.ExpectFailure(t, "has ended", checkGrantIsLive(log, writer.Grant))
}

func checkGrantIsLive(log *logtest.Log, position uint64) error {
	if _, isLive := log.CopyVerifier().FindLiveGrant(position); !isLive {
		return fmt.Errorf("grant %d has ended", position)
	}
	return nil
}
