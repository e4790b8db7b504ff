package revocations

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func requireEntries(t *testing.T, actual [][]byte, expected ...*entry.Entry) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(data []byte, signed *entry.Entry) bool { return bytes.Equal(data, signed.Encode()) }) {
		t.Fatalf("the %d entries are not the %d expected ones", len(actual), len(expected))
	}
}

func TestPoolKeepsEachRevocationOfItsCountryOnce(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	key := logtest.NewSigner("stolen").GetPublicKey()
	valid, altered := log.Admin.SignRevocation(key), log.Admin.SignRevocation(key)
	altered.RevokeKey.Nonce[15]++
	foreign := logtest.NewCountry(t, "nl", "other.invalid:7400").Registry.Admin.SignRevocation(key)
	pool, restarted := NewPool(log.Country.Registry.ID), NewPool(log.Country.Registry.ID)
	pool.AddEntries(nil, altered.Encode(), foreign.Encode(), log.GetRecord(1).Data, valid.Encode(), valid.Encode())
	page := pool.ListPage(t.Context(), &api.ListRevocationsRequest{})
	requireEntries(t, page.Entries, valid)

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	requireEntries(t, pool.ListPage(canceled, page.Next).Entries)
	restarted.AddEntries(page.Entries...)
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
	requireEntries(t, tracker.ListMissing(lagging.CopyVerifier(), 0, nil))
	if pool.AddEntries(NewTracker(pool).TakeRecorded(source.CopyVerifier())...); tracker.IsSettled() {
		t.Fatal("the tracker is settled after the pool has grown")
	}
	requireEntries(t, tracker.ListMissing(lagging.CopyVerifier(), 0, nil), ending, barring)
	lagging.AppendData(ending.Encode())
	lagging.AppendData(barring.Encode())
	if requireEntries(t, tracker.ListMissing(lagging.CopyVerifier(), 0, nil)); !tracker.IsSettled() {
		t.Fatal("the tracker is not settled, although nothing is missing")
	}

	requireEntries(t, NewTracker(pool).ListMissing(country.Registry.CopyVerifier(), 0, nil))
	requireEntries(t, NewTracker(pool).ListMissing(country.Registry.CopyVerifier(), 0, map[entry.PublicKey]bool{absentKey: true}), barring)
}

func TestTrackerReportsASignerThatWasReplacedBeforeItsRevocationArrived(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	scanner, pool := log.AddWriter("scanner", entry.PermissionAppend), NewPool(log.Country.Registry.ID)
	pool.AddEntries(log.Admin.SignRevocation(scanner.GetPublicKey()).Encode())
	log.TrackKeys()
	log.Admin.Rotate(log.Admin, logtest.NewSigner("successor"))
	tracker := NewTracker(pool)
	if requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0, nil)); tracker.CheckConvergence(0) == nil {
		t.Fatal("the revoked key is live, and the tracker reports nothing")
	}
	repeated := log.Admin.SignRevocation(scanner.GetPublicKey())
	log.AppendData(repeated.Encode())
	log.Admin.Reinstate(repeated)
	log.AddWriter("scanner", entry.PermissionAppend)
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0, nil))
	testutil.RequireNoError(t, tracker.CheckConvergence(0))
}

func TestTrackerReportsAReplacedSignerThatHoldsAnotherGrant(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	stolen, pool := log.Admin.Delegate(entry.Grant{Subject: "stolen", Permissions: entry.PermissionGrant, Depth: 2}), NewPool(log.Country.Registry.ID)
	revocation := log.Admin.SignRevocation(stolen.GetPublicKey())
	pool.AddEntries(revocation.Encode())
	stolen.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: log.Admin.GetPublicKey(), Subject: "other", Permissions: entry.PermissionGrant, Depth: 1}})
	log.TrackKeys()
	log.Admin.Rotate(log.Admin, logtest.NewSigner("successor"))
	tracker := NewTracker(pool)
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0, nil), revocation)
	log.AppendData(revocation.Encode())
	stolen.Append(entry.Entry{Kind: entry.KindEvents})
	if requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0, nil)); tracker.CheckConvergence(0) == nil {
		t.Fatal("the revoked key is live, and the tracker reports nothing")
	}
	log.AppendData(log.Admin.SignRevocation(stolen.GetPublicKey()).Encode())
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0, nil))
	testutil.RequireNoError(t, tracker.CheckConvergence(0))
}

func TestTrackerReportsARevocationForWhichThePoolHasNoRoom(t *testing.T) {
	log := logtest.NewCountry(t, "nl").CreateShard("nl")
	pool := NewPool(log.Country.Registry.ID)
	pool.byteCount = maxPoolBytes
	pool.AddEntries(log.Admin.SignRevocation(logtest.NewSigner("stolen").GetPublicKey()).Encode())
	tracker := NewTracker(pool)
	if requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0, nil)); tracker.CheckConvergence(0) == nil {
		t.Fatal("the pool dropped a revocation, and the tracker reports nothing")
	}
}

func TestTrackerReportsNothingIfASignerRevokesItsOwnFormerKey(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	for _, log := range []*logtest.Log{country.CreateShard("nl"), country.Registry} {
		pool, formerKey := NewPool(country.Registry.ID), log.Admin.GetPublicKey()
		log.TrackKeys()
		log.Admin.Rotate(log.Admin, logtest.NewSigner("second"))
		pool.AddEntries(log.Admin.SignRevocation(formerKey).Encode())
		for _, data := range NewTracker(pool).ListMissing(log.CopyVerifier(), 0, nil) {
			log.AppendData(data)
		}
		for _, successor := range []string{"third", "fourth"} {
			tracker := NewTracker(pool)
			requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0, nil))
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
	pool.AddEntries(revocation.Encode())
	tracker := NewTracker(pool)
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0, nil), revocation)
	log.AppendData(revocation.Encode())
	requireEntries(t, tracker.ListMissing(log.CopyVerifier(), 0, nil))
	if !NeedsBackfill(log.CopyVerifier()) {
		t.Fatal("the rotated grant is live, and nothing is reported")
	}
	history := readHistory(log)
	for _, data := range slices.Concat(testutil.Must(history.BuildFormerKeys(log.CopyVerifier())), history.BuildIssuerKeys(log.CopyVerifier(), nil)) {
		log.AppendData(data)
	}
	if _, isLive := log.CopyVerifier().FindLiveGrant(stolen.Grant); isLive {
		t.Fatal("the rotated grant is live after the backfill")
	}
	if NeedsBackfill(log.CopyVerifier()) {
		t.Fatal("NeedsBackfill is true after the final backfill")
	}
}
