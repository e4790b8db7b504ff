package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestClientOpensFromSavedFiles(t *testing.T) {
	f := newFixture(t, 1)
	directory, options := t.TempDir(), f.GetClientOptions(nil)
	path := filepath.Join(directory, "config.json")
	requireNoError(t, client.SaveTrust(filepath.Join(directory, "trust.json"), options.Trust))
	requireNoError(t, client.SaveKey(filepath.Join(directory, "scanner.key"), f.scanner.Signers[0]))
	requireNoError(t, client.SaveConfig(path, &client.Config{
		TrustFile: "trust.json", KeyFile: "scanner.key", Countries: map[string]client.CountryConfig{"nl": {Seeds: options.Seeds["nl"]}},
	}))
	config, err := client.LoadConfig(path)
	requireNoError(t, err)
	opened, err := client.Open(config)
	requireNoError(t, err)
	defer opened.Close()
	_, err = opened.GetRecord(t.Context(), shard, 1)
	requireNoError(t, err)

	requireNoError(t, client.SaveConfig(path, config))
	saved, err := os.ReadFile(path)
	requireNoError(t, err)
	requireEqual(t, "presence of an absolute path", strings.Contains(string(saved), directory), false)
}

func TestInvalidFilesAreRefusedWithACode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	_, err := client.LoadConfig(path)
	requireCode(t, err, entry.CodeInvalidConfiguration)
	for content, expected := range map[string]entry.Code{
		"{":              entry.CodeInvalidConfiguration,
		`{"version": 1}`: entry.CodeInvalidConfiguration,
		`{"version": 2}`: entry.CodeUnsupportedVersion,
		`{"version": 1, "trust_file": "t", "countries": {"nl": {"seed": []}}}`: entry.CodeInvalidConfiguration,
	} {
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err = client.LoadConfig(path)
		requireCode(t, err, expected)
		_, err = client.LoadTrust(path)
		requireCode(t, err, expected)
		_, err = client.LoadKey(path)
		requireCode(t, err, entry.CodeInvalidConfiguration)
	}
}

func TestKeyFileIsPrivateAndNeverReplaced(t *testing.T) {
	path, signer := filepath.Join(t.TempDir(), "key"), entry.GenerateSigner()
	requireNoError(t, client.SaveKey(path, signer))
	requireCode(t, client.SaveKey(path, entry.GenerateSigner()), entry.CodeAlreadyExists)
	loaded, err := client.LoadKey(path)
	requireNoError(t, err)
	requireEqual(t, "key", loaded.GetPublicKey(), signer.GetPublicKey())
	info, err := os.Stat(path)
	requireNoError(t, err)
	requireEqual(t, "mode", info.Mode().Perm(), 0o600)
}
