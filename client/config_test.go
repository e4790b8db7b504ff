package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// saveClientFiles writes the administrator's configuration to directory, and returns its path.
func saveClientFiles(t *testing.T, cluster *fakecluster.Cluster, directory string) string {
	path, options := filepath.Join(directory, "config.json"), cluster.GetClientOptions(nil)
	testutil.RequireNoError(t, os.MkdirAll(directory, 0o700))
	testutil.RequireNoError(t, client.SaveTrust(filepath.Join(directory, "trust.json"), options.Trust))
	testutil.RequireNoError(t, client.SaveKey(filepath.Join(directory, "admin.key"), cluster.Country.AdminSigner))
	testutil.RequireNoError(t, client.SaveConfig(path, &client.Config{
		TrustFile: "trust.json", KeyFile: "admin.key", Countries: map[string]client.CountryConfig{"nl": {Seeds: options.Seeds["nl"]}},
	}))
	return path
}

func TestRelativePathsSurviveLoadingAndSaving(t *testing.T) {
	directory := t.TempDir()
	path := saveClientFiles(t, fakecluster.Start(t, 1), directory)
	config, err := client.LoadConfig(path)
	testutil.RequireNoError(t, err)
	requireEqual(t, "key file", config.KeyFile, filepath.Join(directory, "admin.key"))
	testutil.RequireNoError(t, client.SaveConfig(path, config))
	saved, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	requireEqual(t, "presence of an absolute path", strings.Contains(string(saved), directory), false)
}

func TestInvalidFilesAreRefusedWithACode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	_, err := client.LoadConfig(path)
	testutil.RequireCode(t, err, entry.CodeInvalidConfiguration)
	for content, expected := range map[string]entry.Code{
		"{":              entry.CodeInvalidConfiguration,
		`{"version": 1}`: entry.CodeInvalidConfiguration,
		`{"version": 2}`: entry.CodeUnsupportedVersion,
		`{"version": 1, "trust_file": "t", "countries": {"nl": {"seed": []}}}`: entry.CodeInvalidConfiguration,
	} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err = client.LoadConfig(path)
		testutil.RequireCode(t, err, expected)
		_, err = client.LoadTrust(path)
		testutil.RequireCode(t, err, expected)
		_, err = client.LoadKey(path)
		testutil.RequireCode(t, err, entry.CodeInvalidConfiguration)
	}
}

func TestKeyFileIsPrivateAndNeverReplaced(t *testing.T) {
	path, signer := filepath.Join(t.TempDir(), "key"), entry.GenerateSigner()
	testutil.RequireNoError(t, client.SaveKey(path, signer))
	testutil.RequireCode(t, client.SaveKey(path, entry.GenerateSigner()), entry.CodeAlreadyExists)
	loaded, err := client.LoadKey(path)
	testutil.RequireNoError(t, err)
	requireEqual(t, "key", loaded.GetPublicKey(), signer.GetPublicKey())
	info, err := os.Stat(path)
	testutil.RequireNoError(t, err)
	requireEqual(t, "mode", info.Mode().Perm(), 0o600)
}

func TestExamplesRunAgainstACluster(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	t.Chdir(t.TempDir())
	saveClientFiles(t, cluster, ".chainlog")
	output, err := os.Create("output")
	testutil.RequireNoError(t, err)
	defer output.Close()
	stdout := os.Stdout
	os.Stdout = output
	for _, runExample := range []func(){Example, ExampleWriter_AppendAsync, ExampleConsumer, ExampleClient_Grant, ExampleOutbox} {
		runExample()
	}
	os.Stdout = stdout
	printed, err := os.ReadFile("output")
	testutil.RequireNoError(t, err)
	requireEqual(t, "output", string(printed), `true {"vessel":"Maas"}
map[saved:100]
101 events
nl/rtm saved
gate-7/000123 saved
`)
}
