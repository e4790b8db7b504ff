package audit_test

import (
	"context"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit/audittest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// countrySource is an audit.CountrySource that serves one other shard, or none if that is nil.
type countrySource struct {
	*audittest.Source
	other           *logtest.Log
	uncomparedCount int
}

var errUnreadableShard = entry.Errorf(entry.CodePermissionDenied, "the key cannot read the shard")

func (s *countrySource) FetchOtherState(_ context.Context, _ entry.ShardName, position uint64) ([]byte, error) {
	if s.other == nil {
		return nil, errUnreadableShard
	}
	return s.other.GetVerdict(position).State, nil
}

func (s *countrySource) FetchOtherKeyHistory(context.Context, entry.ShardName) (keyhistory.History, error) {
	if s.other == nil {
		return nil, errUnreadableShard
	}
	history := keyhistory.History{}
	for _, record := range s.other.ListRecords(1, s.other.GetPosition()) {
		history.AddRecord(record.Position, record.Timestamp, testutil.Must(entry.Decode(record.Data)))
	}
	return history, nil
}

func (s *countrySource) HasOtherEpoch(context.Context, entry.ShardName) (bool, error) {
	for _, record := range s.other.ListRecords(1, s.other.GetPosition()) {
		if testutil.Must(entry.Decode(record.Data)).Kind == entry.KindEpoch {
			return true, nil
		}
	}
	return false, nil
}

func (s *countrySource) ReportUncompared(uint64, entry.ShardName, error) { s.uncomparedCount++ }

// requireFactVerdict audits log with access to other, and requires a failure at its last position unless isTrue.
func requireFactVerdict(t *testing.T, description string, log, other *logtest.Log, isTrue bool) {
	t.Helper()
	report := runAudit(t, &countrySource{Source: audittest.NewSource(log), other: other}, audit.Options{})
	if !isTrue {
		requireFailureAt(t, description, report, log.GetPosition())
	} else if err := report.GetError(); err != nil {
		t.Fatalf("%s: %v", description, err)
	}
}

func requireUncompared(t *testing.T, log *logtest.Log) {
	t.Helper()
	source := &countrySource{Source: audittest.NewSource(log)}
	if err := runAudit(t, source, audit.Options{}).GetError(); err != nil || source.uncomparedCount != 1 {
		t.Fatalf("without the other shard, the audit returned %v and reported %d uncompared entries, expected nil and 1", err, source.uncomparedCount)
	}
}

func listKeys(names ...string) (keys []entry.PublicKey) {
	for _, name := range names {
		keys = append(keys, logtest.NewSigner(name).GetPublicKey())
	}
	return keys
}

func TestAuditComparesAnUnprovedImportWithTheCountrysCheckpoint(t *testing.T) {
	t.Parallel()
	for _, isComplete := range []bool{true, false} {
		country := logtest.NewCountry(t, "nl").CreateShard("nl")
		country.AppendData(country.Admin.SignRevocation(listKeys("stolen")[0]).Encode())
		port := country.CreatePendingPort("nl/rtm")
		parts := testutil.Must(verifier.BuildInheritance(country.AppendSplit(port)))
		if !isComplete {
			end := testutil.Must(entry.Decode(parts[len(parts)-1]))
			end.Inherit.Index--
			parts = append(parts[:len(parts)-2], end.Encode())
		}
		port.AppendInherited(parts...)
		requireFactVerdict(t, "import", port, country, isComplete)
		requireUncompared(t, port)
	}
}

func TestAuditComparesBackfilledFormerKeysWithTheRotations(t *testing.T) {
	t.Parallel()
	for description, backfilled := range map[string]entry.BackfilledGrant{
		"true":                 {FormerKeys: listKeys("first", "second"), ReplacedCount: 1},
		"other key":            {FormerKeys: listKeys("first", "stranger"), ReplacedCount: 1},
		"other replaced count": {FormerKeys: listKeys("first", "second"), ReplacedCount: 2},
	} {
		log := logtest.NewCountry(t, "nl").CreateShard("nl")
		position := log.Admin.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &entry.Grant{PublicKey: listKeys("first")[0], Subject: "writer", Permissions: entry.PermissionAppend}})
		writer := log.NewWriter(position, logtest.NewSigner("first"))
		log.Admin.Rotate(writer, logtest.NewSigner("second"))
		writer.Rotate(writer, logtest.NewSigner("third"))
		log.AppendCheckpoint()
		backfilled.Position = position
		log.AppendData(keyhistory.EncodeBackfill(backfilled))
		requireFactVerdict(t, description, log, nil, description == "true")
	}
}

func TestAuditComparesBackfilledIssuerKeysWithTheOriginals(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		description      string
		level            entry.FeatureLevel
		isBroker, isTrue bool
	}{
		{"the original's issuer", entry.FeatureLevelInitial, true, true},
		{"an unrelated key", entry.FeatureLevelInitial, false, false},
		{"a country that never had flattened copies", entry.FeatureLevelRecordedFacts, true, false},
	} {
		country := logtest.NewCountryAtLevel(t, test.level, "nl")
		source, log := country.CreateShard("nl"), country.CreateShard("nl/rtm")
		broker := source.Admin.Delegate(brokerGrant)
		original, _ := source.CopyVerifier().GetGrant(entry.GenesisPosition)
		original.PublicKey, original.Subject, original.Permissions, original.Depth = listKeys("scanner")[0], "scanner", entry.PermissionAppend, 0
		broker.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &original.Grant})
		log.AdvanceClock(verifier.CheckpointInterval)
		copied := entry.BackfilledGrant{Position: log.Admin.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &original.Grant}), IssuerKeys: []entry.PublicKey{broker.Signers[0].GetPublicKey()}}
		if !test.isBroker {
			copied.IssuerKeys = slices.Concat(copied.IssuerKeys, listKeys("stranger"))
		}
		country.Configure(entry.SetFeatureLevel{Level: entry.LatestFeatureLevel})
		log.AppendData(keyhistory.EncodeBackfill(copied))
		if requireFactVerdict(t, test.description, log, source, test.isTrue); test.level == entry.FeatureLevelInitial {
			requireUncompared(t, log)
			recovered := &countrySource{Source: audittest.NewSource(log), other: source.Recover(entry.GenesisPosition, 1)}
			if err := runAudit(t, recovered, audit.Options{}).GetError(); err != nil || recovered.uncomparedCount != 1 {
				t.Fatalf("after a recovery abandoned the original, the audit returned %v and reported %d uncompared entries, expected nil and 1", err, recovered.uncomparedCount)
			}
		}
	}
}
