package view

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
)

// addAttester grants the attest permission to the key named keyName.
func addAttester(log *logtest.Log, subject, keyName string) *logtest.Writer {
	signer := logtest.NewSigner(keyName)
	grant := entry.Grant{PublicKey: signer.GetPublicKey(), Subject: subject, Permissions: entry.PermissionAttest}
	return log.NewWriter(log.Admin.Append(entry.Entry{Kind: entry.KindGrant, NewGrant: &grant}), signer)
}

func TestGrantsOfOneSubjectCountOnceHoweverTheirKeysAreRelated(t *testing.T) {
	rotateKey := func(log *logtest.Log, oldKeyName, newKeyName string) *logtest.Writer {
		rotated := addAttester(log, "holder", oldKeyName)
		rotated.Rotate(rotated, logtest.NewSigner(newKeyName))
		return rotated
	}
	for name, relateKeys := range map[string]func(*logtest.Log){
		"no rotation":               func(*logtest.Log) {},
		"rotation of a third grant": func(log *logtest.Log) { rotateKey(log, "first key", "second key") },
		"rotation in another shard": func(log *logtest.Log) { rotateKey(log.Country.CreateShard("nl"), "first key", "second key") },
		"pruned rotations from one key": func(log *logtest.Log) {
			for _, keys := range [][]string{{"origin", "first key"}, {"origin", "intermediate"}, {"intermediate", "second key"}} {
				log.Admin.Revoke(rotateKey(log, keys[0], keys[1]))
			}
			log.AppendCheckpoint()
			log.AppendCheckpoint()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newRestoreFixture(t)
			relateKeys(f.Log)
			f.attestManifest(f.forgeSnapshot(), addAttester(f.Log, "holder", "first key"), addAttester(f.Log, "holder", "second key"))
			f.openView(f.Source, Options{}).requireState("e1;e2;")
		})
	}
}

func TestGrantsOfTwoSubjectsThatOneKeyHasHeldCountOnce(t *testing.T) {
	f, _ := newRestoreFixture(t)
	kept, rotated := addAttester(f.Log, "first subject", "first key"), addAttester(f.Log, "second subject", "first key")
	rotated.Rotate(rotated, logtest.NewSigner("second key"))
	f.attestManifest(f.forgeSnapshot(), kept, rotated)
	f.openView(f.Source, Options{}).requireState("e1;e2;")
}

func TestOneHolderOfTwoKeysAndSubjectsCountsOnce(t *testing.T) {
	f, _ := newRestoreFixture(t)
	f.attestManifest(f.forgeSnapshot(), addAttester(f.Log, "holder", "first key"), addAttester(f.Log, "holder's renewal", "second key"))
	var err error
	if state := string(f.openView(f.Source, Options{}).getAtHead("k").State); state != "e1;e2;" {
		err = fmt.Errorf("the row has state %q", state)
	}
	testutil.ExpectFailure(t, `the row has state "forged"`, err)
}

func TestLaterRotationsToTwoAttestersDoNotLinkThem(t *testing.T) {
	f, checkpoint := newRestoreFixture(t)
	for _, subject := range []string{"attester-1", "attester-2"} {
		rotated := f.Log.AddWriter("third attester", entry.PermissionAttest)
		rotated.Rotate(rotated, logtest.NewSigner(subject))
	}
	v := f.openView(f.Source, Options{})
	if v.requireState("e1;e2;"); v.getStatus().RestoredFrom != checkpoint {
		t.Errorf("RestoredFrom = %d, expected %d", v.getStatus().RestoredFrom, checkpoint)
	}
}

// rotationCounter counts the rotations that a view searches for or reads.
type rotationCounter struct {
	viewsource.Source
	rotationPosition uint64
	count            atomic.Int64
}

func (s *rotationCounter) FindRecords(ctx context.Context, kind entry.Kind, from, to uint64) ([]client.Record, error) {
	records, err := s.Source.FindRecords(ctx, kind, from, to)
	if kind == entry.KindRotate {
		s.count.Add(int64(len(records)))
	}
	return records, err
}

func (s *rotationCounter) GetRecords(ctx context.Context, positions []uint64) ([]entry.Record, error) {
	if slices.Contains(positions, s.rotationPosition) {
		s.count.Add(1)
	}
	return s.Source.GetRecords(ctx, positions)
}

func TestStartReadsNoRotationsOfWriters(t *testing.T) {
	f, _ := newRestoreFixture(t)
	writer := f.Log.AddWriter("scanner", entry.PermissionAppend)
	source := &rotationCounter{Source: f.Source, rotationPosition: writer.Rotate(writer, logtest.NewSigner("rotated scanner"))}
	f.attestManifest(f.forgeSnapshot(), f.Log.AddWriter("first key", entry.PermissionAttest), f.Log.AddWriter("second key", entry.PermissionAttest))
	f.openView(source, Options{}).requireState("forged")
	if count := source.count.Load(); count != 0 {
		t.Errorf("the start read %d rotations, expected none", count)
	}
}

func TestInheritedAttestersCountAsInTheirCountry(t *testing.T) {
	for firstKeyName, expectedState := range map[string]string{"other key": "forged", "kept key": "e1;"} {
		country := logtest.NewCountry(t, "nl").CreateShard("nl")
		kept, rotated := addAttester(country, "first subject", "kept key"), addAttester(country, "second subject", firstKeyName)
		rotated.Rotate(rotated, logtest.NewSigner("rotated key"))
		port := country.OpenPort(testShard)
		f := &fixture{Source: memorysource.NewShard(port), t: t, admin: port.Admin, definition: newTrailDefinition()}
		f.admin.AppendEvent("plain", "k", "e1")
		f.attestManifest(f.forgeSnapshot(), port.GetInheritedWriter(kept), port.GetInheritedWriter(rotated))
		f.openView(f.Source, Options{}).requireState(expectedState)
	}
}
