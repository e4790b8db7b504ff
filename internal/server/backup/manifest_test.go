package backup

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestOpenRepairsADamagedManifestOnlyForTheStoredRegistry(t *testing.T) {
	log, directory := logtest.NewLog(t), t.TempDir()
	writeBackup(t, directory, log, log.ListRecords(1, log.GetPosition()))
	path, registryID, otherID := filepath.Join(directory, manifestName), log.Country.Registry.ID, entry.Hash{1}
	expected := testutil.Must(os.ReadFile(path))
	for original, damaged := range map[string]string{"{": "z", "version": "wersion", "nl/rtm": "nl/rtl", `"nl"`: `"nm"`, registryID.String(): entry.Hash{2}.String()} {
		testutil.RequireNoError(t, os.WriteFile(path, bytes.Replace(expected, []byte(original), []byte(damaged), 1), 0o600))
		if _, err := Open(directory, "nl", otherID, slog.Default()); err == nil {
			t.Fatalf("with %q for %q, Open accepted registry ID %s", damaged, original, otherID)
		}
		b, err := Open(directory, "nl", registryID, slog.Default())
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, b.Close())
		if actual := testutil.Must(os.ReadFile(path)); !bytes.Equal(actual, expected) {
			t.Fatalf("with %q for %q, the manifest is %s, expected %s", damaged, original, actual, expected)
		}
	}
}

func TestOpenRepairsALostManifestOnlyForTheStoredRegistry(t *testing.T) {
	log, directory := logtest.NewLog(t), t.TempDir()
	_, err := Open(directory, "nl", log.Country.Registry.ID, slog.Default())
	testutil.RequireCode(t, err, entry.CodeInvalidArgument)
	writeBackup(t, directory, log, log.ListRecords(1, log.GetPosition()))
	path := filepath.Join(directory, manifestName)
	expected := testutil.Must(os.ReadFile(path))
	testutil.RequireNoError(t, os.Remove(path))
	if _, err := Open(directory, "nl", entry.Hash{1}, slog.Default()); err == nil {
		t.Fatal("Open accepted another registry ID")
	}
	b, err := Open(directory, "nl", log.Country.Registry.ID, slog.Default())
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, b.Close())
	if actual := testutil.Must(os.ReadFile(path)); !bytes.Equal(actual, expected) {
		t.Fatalf("the manifest is %s, expected %s", actual, expected)
	}
}

func TestOpenRepairsADamagedManifestVersion(t *testing.T) {
	log, directory := logtest.NewLog(t), t.TempDir()
	writeBackup(t, directory, log, log.ListRecords(1, log.GetPosition()))
	path, damaged := filepath.Join(directory, manifestName), testutil.Must(readManifest(directory))
	expected := testutil.Must(os.ReadFile(path))
	for damaged.Version = 1; damaged.Version <= 9; damaged.Version++ {
		if damaged.Version == formatVersion {
			continue
		}
		testutil.RequireNoError(t, fileutil.WriteJSON(path, damaged, 0o600))
		_, _, err := Check(t.Context(), directory, nil, func(int) {})
		testutil.RequireCode(t, err, entry.CodeCorruptData)
		b, err := Open(directory, "nl", log.Country.Registry.ID, slog.Default())
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, b.Close())
		if actual := testutil.Must(os.ReadFile(path)); !bytes.Equal(actual, expected) {
			t.Fatalf("after version %d, the manifest is %s, expected %s", damaged.Version, actual, expected)
		}
	}
}

func TestOpenLeavesTheManifestOfALaterFormatUnchanged(t *testing.T) {
	log, directory := logtest.NewLog(t), t.TempDir()
	writeBackup(t, directory, log, log.ListRecords(1, log.GetPosition()))
	path, expected := filepath.Join(directory, manifestName), fmt.Appendf(nil, `{"version": %d, "version_copy": %[1]d}`, formatVersion+1)
	testutil.RequireNoError(t, os.WriteFile(path, expected, 0o600))
	_, err := Open(directory, "nl", log.Country.Registry.ID, slog.Default())
	testutil.RequireCode(t, err, entry.CodeUnsupportedVersion)
	if actual := testutil.Must(os.ReadFile(path)); !bytes.Equal(actual, expected) {
		t.Fatalf("the manifest is %s, expected %s", actual, expected)
	}
}
