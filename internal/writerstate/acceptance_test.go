package writerstate_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

// countingStore is a writerstate.Store in which only usedGrant has an entry, at usedAt.
type countingStore struct {
	log               *logtest.Log
	usedGrant, usedAt uint64
	lookupCount       int
}

func (s *countingStore) GetRecords(positions []uint64, _ int) ([]entry.Record, error) {
	return []entry.Record{s.log.GetRecord(positions[0])}, nil
}

func (s *countingStore) FindSequence(grant uint64, _ uint8, sequence uint64) (uint64, error) {
	if s.lookupCount++; grant == s.usedGrant && sequence == 1 {
		return s.usedAt, nil
	}
	return 0, nil
}

func (s *countingStore) FindKind(kind entry.Kind, from, to uint64, _ int) ([]uint64, error) {
	for position := from; position <= to; position++ {
		if testutil.Must(entry.Decode(s.log.GetRecord(position).Data)).Kind == kind {
			return []uint64{position}, nil
		}
	}
	return nil, nil
}

func TestLookupsDoNotGrowWithAStrangersPrunedGrants(t *testing.T) {
	countLookups := func(unsolicitedCount int) int {
		log := logtest.NewLog(t)
		issueGrant := func(issuer *logtest.Writer, grant entry.Grant) uint64 {
			return issuer.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &grant})
		}
		scanner, strangerSigner := log.AddWriter("scanner", entry.PermissionAppend), entry.GenerateSigner()
		store := &countingStore{log: log, usedGrant: log.GetPosition()}
		store.usedAt = scanner.AppendEvent("scan", "box", "")
		stranger := log.NewWriter(issueGrant(log.Admin, entry.Grant{
			PublicKey: strangerSigner.GetPublicKey(), Subject: "stranger", Permissions: entry.PermissionAppend | entry.PermissionGrant, Depth: 1,
		}), strangerSigner)
		grant := entry.Grant{PublicKey: scanner.Signers[0].GetPublicKey(), Subject: "scanner", Permissions: entry.PermissionAppend}
		endedGrants := []uint64{store.usedGrant}
		for range unsolicitedCount {
			endedGrants = append(endedGrants, issueGrant(stranger, grant))
		}
		for _, position := range endedGrants {
			log.Admin.Append(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: position}})
		}
		log.AppendCheckpoint()
		issueGrant(stranger, grant)
		renewed := issueGrant(log.Admin, grant)

		query := testutil.Must(writerstate.NewQuery(log.CopyVerifier(), grant.PublicKey, &api.GetWriterStateRequest{}))
		response := testutil.Must(query.BuildResponse(writerstate.History{Store: store, Index: &writerstate.Index{}}))
		if len(response.Grants) != 1 || response.Grants[0].Position != renewed {
			t.Fatalf("the accepted grants are %v, expected only grant %d", response.Grants, renewed)
		}
		return store.lookupCount
	}
	if first, second := countLookups(200), countLookups(400); second != first {
		t.Errorf("200 unsolicited grants took %d lookups, and 400 took %d", first, second)
	}
}
