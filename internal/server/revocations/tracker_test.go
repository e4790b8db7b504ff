package revocations

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func requireEntries(t *testing.T, actual [][]byte, expected ...*entry.Entry) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(data []byte, signed *entry.Entry) bool { return bytes.Equal(data, signed.Encode()) }) {
		t.Fatalf("the %d entries are not the %d expected ones", len(actual), len(expected))
	}
}

func addEntries(pool *Pool, encodings ...[]byte) {
	pool.AddPage(&api.ListRevocationsResponse{Entries: encodings})
}

func TestPoolKeepsEachRevocationOfItsCountryOnce(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	key := logtest.NewSigner("stolen").GetPublicKey()
	valid, altered := log.Admin.SignRevocation(key), log.Admin.SignRevocation(key)
	altered.RevokeKey.Nonce[15]++
	foreign := logtest.NewCountry(t, "nl", "other.invalid:7400").Registry.Admin.SignRevocation(key)
	pool, restarted := NewPool(log.Country.Registry.ID), NewPool(log.Country.Registry.ID)
	addEntries(pool, nil, altered.Encode(), foreign.Encode(), log.GetRecord(1).Data, valid.Encode(), valid.Encode())
	page := pool.ListPage(t.Context(), &api.ListRevocationsRequest{})
	requireEntries(t, page.Entries, valid)

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	requireEntries(t, pool.ListPage(canceled, page.Next).Entries)
	restarted.AddPage(page)
	requireEntries(t, restarted.ListPage(canceled, page.Next).Entries, valid)
}

func TestTrackerListsWhatAShardLacksAndWouldAccept(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	source, lagging, pool := country.CreateShard("nl"), country.CreateShard("nl/ams"), NewPool(country.Registry.ID)
	scanner, absentKey := lagging.AddWriter("scanner", entry.PermissionAppend), logtest.NewSigner("absent").GetPublicKey()
	barring, ending := source.Admin.SignRevocation(absentKey), source.Admin.SignRevocation(scanner.GetPublicKey())
	for _, signed := range []*entry.Entry{barring, ending, source.AddWriter("stranger", entry.PermissionAppend).SignRevocation(absentKey)} {
		source.AppendData(signed.Encode())
	}
	tracker := NewTracker(pool)
	requireEntries(t, tracker.ListMissing(lagging.CopyVerifier(), 0))
	if pool.AddRecorded(NewTracker(pool).TakeRecorded(source.CopyVerifier())); tracker.IsSettled() {
		t.Fatal("the tracker is settled after the pool has grown")
	}
	requireEntries(t, tracker.ListMissing(lagging.CopyVerifier(), 0), ending, barring)
	lagging.AppendData(ending.Encode())
	lagging.AppendData(barring.Encode())
	if requireEntries(t, tracker.ListMissing(lagging.CopyVerifier(), 0)); !tracker.IsSettled() {
		t.Fatal("the tracker is not settled, although nothing is missing")
	}

	requireEntries(t, NewTracker(pool).ListMissing(country.Registry.CopyVerifier(), 0))
	issued := country.Registry.Admin.Sign(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: absentKey, Subject: "absent", Permissions: entry.PermissionConfigure}})
	testutil.RequireCode(t, pool.CheckAdmission(country.Registry.CopyVerifier(), &verifier.Prepare(country.Registry.ID, [][]byte{issued})[0], 0), entry.CodeKeyRevoked)
}

func TestTrackerReportsASignerThatWasReplacedBeforeItsRevocationArrived(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	scanner, pool := log.AddWriter("scanner", entry.PermissionAppend), NewPool(log.Country.Registry.ID)
	missed := log.Admin.SignRevocation(scanner.GetPublicKey())
	addEntries(pool, missed.Encode())
	log.TrackKeys()
	log.Admin.Rotate(log.Admin, logtest.NewSigner("successor"))
	tracker := NewTracker(pool)
	if requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0)); tracker.CheckConvergence(0) == nil {
		t.Fatal("the revoked key is live, and the tracker reports nothing")
	}
	repeated := log.Admin.SignRevocation(scanner.GetPublicKey())
	log.AppendData(repeated.Encode())
	log.Admin.Reinstate(repeated)
	log.AddWriter("scanner", entry.PermissionAppend)
	if requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0)); tracker.CheckConvergence(0) == nil {
		t.Fatal("the reinstatement of another revocation hides the missing one")
	}
	repeated.RevokeKey.PublicKey, repeated.Signatures = entry.GetSubstituteKey(missed.ComputeDigest(entry.Hash{})), nil
	repeated.Sign(entry.Hash{}, log.Admin.Signers[0])
	log.AppendData(repeated.Encode())
	log.Admin.Reinstate(repeated)
	log.AddWriter("scanner", entry.PermissionAppend)
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0))
	testutil.RequireNoError(t, tracker.CheckConvergence(0))
}

func TestTrackerReportsAReplacedSignerThatHoldsAnotherGrant(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	stolen, pool := log.Admin.Delegate(entry.Grant{Subject: "stolen", Permissions: entry.PermissionGrant, Depth: 2}), NewPool(log.Country.Registry.ID)
	revocation := log.Admin.SignRevocation(stolen.GetPublicKey())
	addEntries(pool, revocation.Encode())
	stolen.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: log.Admin.GetPublicKey(), Subject: "other", Permissions: entry.PermissionGrant, Depth: 1}})
	log.TrackKeys()
	log.Admin.Rotate(log.Admin, logtest.NewSigner("successor"))
	tracker := NewTracker(pool)
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0), revocation)
	log.AppendData(revocation.Encode())
	stolen.Append(entry.Entry{Kind: entry.KindEvents})
	if requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0)); tracker.CheckConvergence(0) == nil {
		t.Fatal("the revoked key is live, and the tracker reports nothing")
	}
	log.AppendData(log.Admin.SignRevocation(stolen.GetPublicKey()).Encode())
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0))
	testutil.RequireNoError(t, tracker.CheckConvergence(0))
}

func TestTrackerReportsARevocationForWhichThePoolHasNoRoom(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	pool := NewPool(log.Country.Registry.ID)
	pool.byteCount = maxPoolBytes
	addEntries(pool, log.Admin.SignRevocation(logtest.NewSigner("stolen").GetPublicKey()).Encode())
	tracker := NewTracker(pool)
	if requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0)); tracker.CheckConvergence(0) == nil {
		t.Fatal("the pool dropped a revocation, and the tracker reports nothing")
	}
}

func TestTrackerReportsNothingIfASignerRevokesItsOwnFormerKey(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	for _, log := range []*logtest.Log{country.CreateShard("nl"), country.Registry} {
		pool, formerKey := NewPool(country.Registry.ID), log.Admin.GetPublicKey()
		log.TrackKeys()
		log.Admin.Rotate(log.Admin, logtest.NewSigner("second"))
		addEntries(pool, log.Admin.SignRevocation(formerKey).Encode())
		for _, data := range NewTracker(pool).ListMissing(log.CopyVerifier(), 0) {
			log.AppendData(data)
		}
		for _, successor := range []string{"third", "fourth"} {
			tracker := NewTracker(pool)
			requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0))
			testutil.RequireNoError(t, tracker.CheckConvergence(0))
			log.Admin.Rotate(log.Admin, logtest.NewSigner(successor))
		}
	}
}

func TestTrackerEndsOrReportsAGrantWithAnUntrackedRotation(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	stolen, pool := log.AddWriter("stolen", entry.PermissionAppend), NewPool(log.Country.Registry.ID)
	revocation := log.Admin.SignRevocation(stolen.GetPublicKey())
	stolen.Rotate(stolen, logtest.NewSigner("thief"))
	addEntries(pool, revocation.Encode())
	tracker := NewTracker(pool)
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0), revocation)
	log.AppendData(revocation.Encode())
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0))
	if !log.CopyVerifier().GetRevocations().HasUntrackedRotations() {
		t.Fatal("the rotated grant is live, and nothing is reported")
	}
	history := keyhistory.History{}
	for position := uint64(entry.GenesisPosition); position <= log.GetPosition(); position++ {
		history.AddRecord(position, 0, testutil.Must(entry.Decode(log.GetRecord(position).Data)))
	}
	for _, data := range slices.Concat(testutil.Must(history.BuildFormerKeys(log.CopyVerifier())), history.BuildIssuerKeys(log.CopyVerifier(), nil)) {
		log.AppendData(data)
	}
	if _, isLive := log.CopyVerifier().FindLiveGrant(stolen.Grant); isLive {
		t.Fatal("the rotated grant is live after the backfill")
	}
	if recorded := log.CopyVerifier().GetRevocations(); recorded.HasUntrackedRotations() || !recorded.HasFinalBackfill() {
		t.Fatal("the shard lacks a backfill entry after the final one")
	}
}

func TestNoEntryPrecedesARevocationThatEndsALiveGrant(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	pool := NewPool(log.Country.Registry.ID)
	for index := range maxBatchSize + 1 {
		addEntries(pool, log.Admin.SignRevocation(log.AddWriter(fmt.Sprint("scanner ", index), entry.PermissionAppend).GetPublicKey()).Encode())
	}
	tracker := NewTracker(pool)
	_, err := tracker.ListPrerequisites(log.CopyVerifier(), 0)
	testutil.RequireCode(t, err, entry.CodeNotReady)

	log.AppendData(tracker.ListMissing(log.CopyVerifier(), 0)[0])
	if encodings, err := tracker.ListPrerequisites(log.CopyVerifier(), 0); err != nil || len(encodings) != maxBatchSize {
		t.Fatalf("got %d revocations and the error %v, expected all %d", len(encodings), err, maxBatchSize)
	}
	// A further batch would propose those in flight again.
	_, err = tracker.ListPrerequisites(log.CopyVerifier(), 0)
	testutil.RequireCode(t, err, entry.CodeNotReady)
}

func TestSelfRevocationDoesNotHideAGrantThatItsKeyRotatedAway(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	log.TrackKeys()
	kept, stolen, pool := log.AddWriter("scanner", entry.PermissionAppend), log.AddWriter("scanner", entry.PermissionAppend), NewPool(log.Country.Registry.ID)
	stolen.Rotate(stolen, logtest.NewSigner("thief"))
	log.AppendData(kept.SignRevocation(kept.GetPublicKey()).Encode())
	addEntries(pool, log.Admin.SignRevocation(kept.GetPublicKey()).Encode())
	log.Admin.Rotate(log.Admin, logtest.NewSigner("successor"))
	tracker := NewTracker(pool)
	if requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0)); tracker.findMissedGrants(0)[stolen.Grant] != kept.GetPublicKey() {
		t.Fatalf("grant %d of the thief is live, and the tracker reports %v", stolen.Grant, tracker.CheckConvergence(0))
	}
}

func TestBrokerCannotFillThePool(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	log.AppendData(keyhistory.EncodeBackfill())
	pool, key := NewPool(log.Country.Registry.ID), logtest.NewSigner("stolen").GetPublicKey()
	flooding := log.Admin.Delegate(entry.Grant{Subject: "flooding", Permissions: entry.PermissionGrant, Depth: 1})
	other := log.Admin.Delegate(entry.Grant{Subject: "other", Permissions: entry.PermissionGrant, Depth: 1})
	for range reservedChargeCount {
		log.AppendData(flooding.SignRevocation(key).Encode())
	}
	checkAdmission := func(signer *logtest.Writer) *entry.Error {
		return pool.CheckAdmission(log.CopyVerifier(), &verifier.Prepare(log.ID, [][]byte{signer.SignRevocation(key).Encode()})[0], 0)
	}
	if err := checkAdmission(flooding); err != nil {
		t.Fatalf("the empty pool refuses the broker: %v", err)
	}
	pool.byteCount = sharedPoolBytes
	testutil.RequireCode(t, checkAdmission(flooding), entry.CodeLimitExceeded)
	for _, signer := range []*logtest.Writer{other, log.Admin, log.Root} {
		if err := checkAdmission(signer); err != nil {
			t.Errorf("the reserve refuses grant %d: %v", signer.Grant, err)
		}
	}
}
