package registrycopy

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// useCopy opens the copy of country's registry in directory, runs use, and closes it.
func useCopy(t *testing.T, directory string, country *logtest.Country, use func(*Copy)) {
	t.Helper()
	initial, err := DecodeGenesis(country.Registry.GetRecord(1).Data)
	if err != nil {
		t.Fatal(err)
	}
	store, err := storage.Open(directory, storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	opened, err := Open(store, initial, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	use(opened)
	if err := store.Close(); err != nil {
		t.Fatal(err)
	}
}

func extendToHead(t *testing.T, c *Copy, log *logtest.Log) {
	t.Helper()
	head := log.GetHead()
	if err := c.ExtendFrom(t.Context(), logtest.Copy{Log: log}, head.Encode()); err != nil {
		t.Fatal(err)
	}
}

func TestRecordsWithoutAMatchingMajorityHeadChangeNothing(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	country.CreateShard("nl/rtm")
	log := country.Registry
	head, minorityHead := log.GetHead(), log.SignHead(2, country.NodeSigners[0])
	retimed := logtest.Copy{Log: log, AlterRecord: func(record *entry.Record) { record.Timestamp += int64(record.Position - 1) }}
	openTruncated := func(proof.Head) batch.PageSource {
		return func(_ context.Context, _, _ uint64, accept func(batch.Page) error) error {
			return accept(batch.Page{FirstPosition: 1, Records: log.EncodePage(1, 1), Head: log.SignHead(1)})
		}
	}
	useCopy(t, t.TempDir(), country, func(c *Copy) {
		for name, err := range map[string]error{
			"a minority's head": c.ExtendFrom(t.Context(), logtest.Copy{Log: log}, minorityHead.Encode()),
			"an altered record": c.ExtendFrom(t.Context(), retimed, head.Encode()),
			"a missing record":  c.extend(t.Context(), head.Encode(), openTruncated),
		} {
			if !entry.GetCode(err).IsIntegrityFailure() {
				t.Errorf("%s gave error %v, expected an integrity failure", name, err)
			}
		}
		if size, stored := c.GetVersion().Size, c.GetStore().GetPosition(); size != 0 || stored != 0 {
			t.Fatalf("the copy has size %d and stores %d records, expected none", size, stored)
		}
		extendToHead(t, c, log)
	})
}

func TestCopySurvivesARestartAndIsReadAgainAfterDamage(t *testing.T) {
	country, directory := logtest.NewCountry(t, "nl"), t.TempDir()
	useCopy(t, directory, country, func(c *Copy) {
		for _, name := range []entry.ShardName{"nl/rtm", "nl/ams"} {
			country.CreateShard(name)
			extendToHead(t, c, country.Registry)
		}
	})
	expected := []entry.ShardName{"nl/_registry", "nl/rtm", "nl/ams"}
	checkCreations := func(c *Copy) {
		if creations := c.GetVersion().Creations; !slices.Equal(creations, expected) {
			t.Fatalf("the creations are %v, expected %v", creations, expected)
		}
	}
	useCopy(t, directory, country, checkCreations)

	segments, err := filepath.Glob(filepath.Join(directory, "shards", "*", "*", "*.records"))
	if err != nil || len(segments) != 1 {
		t.Fatalf("found segments %v with error %v, expected one", segments, err)
	}
	content, err := os.ReadFile(segments[0])
	if err == nil {
		err = os.WriteFile(segments[0], bytes.Replace(content, []byte("nl/rtm"), []byte("nl/xxx"), 1), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	useCopy(t, directory, country, func(c *Copy) {
		if size := c.GetVersion().Size; size != 0 {
			t.Fatalf("the damaged copy has size %d, expected 0", size)
		}
		extendToHead(t, c, country.Registry)
		checkCreations(c)
	})
}

func TestCopyReportsAMajoritySignedHeadOfAnotherHistory(t *testing.T) {
	for _, forkSize := range []uint64{2, 3, 4} {
		country := logtest.NewCountry(t, "nl")
		country.CreateShard("nl/rtm")
		country.CreateShard("nl/ams")
		useCopy(t, t.TempDir(), country, func(c *Copy) {
			extendToHead(t, c, country.Registry)
			olderHead := country.Registry.SignHead(2)
			country.Registry = country.Registry.Fork(1)
			for country.Registry.GetPosition() < forkSize {
				country.Registry.AppendCheckpoint()
			}
			meetHead := func(head proof.Head) entry.Code {
				_ = c.ExtendFrom(t.Context(), logtest.Copy{Log: country.Registry}, head.Encode()) // Only a longer history fails it.
				return entry.GetCode(c.CheckFork())
			}
			codes := []entry.Code{meetHead(olderHead), meetHead(country.Registry.SignHead(forkSize, country.NodeSigners[0])), meetHead(country.Registry.GetHead())}
			if expected := []entry.Code{"", "", entry.CodeForkDetected}; !slices.Equal(codes, expected) {
				t.Errorf("a history of size %d gave codes %q, expected %q", forkSize, codes, expected)
			}
		})
	}
}

func TestDamagedSegmentHeaderIsRepairedWithoutAnotherCopy(t *testing.T) {
	country, directory := logtest.NewCountry(t, "nl"), t.TempDir()
	useCopy(t, directory, country, func(c *Copy) { extendToHead(t, c, country.Registry) })
	path := testutil.Must(filepath.Glob(filepath.Join(directory, "shards", "*", "*", "*.records")))[0]
	content := testutil.Must(os.ReadFile(path))
	content[0] ^= 1
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	useCopy(t, directory, country, func(c *Copy) {
		if c.GetVersion().Size == 0 {
			t.Fatal("the copy was deleted")
		}
		if damage := testutil.Must(c.GetStore().Scrub(t.Context(), storage.Range{From: 1, To: c.GetVersion().Size})); !damage.IsEmpty() {
			t.Fatalf("the copy keeps the damage %+v", damage)
		}
	})
}
