package commands

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestSystemdUnitMayWriteTheDocumentedWitnessDirectory(t *testing.T) {
	writablePaths := strings.Fields(findGroups(`ReadWritePaths=(.*)`, readProjectFile(t, "deploy/chainlog-node.service"))[0])
	directory := findGroups(`"state_directory": "(.*?)"`, readProjectFile(t, "docs/reference/witnesses.md"))[0]
	if !slices.ContainsFunc(writablePaths, func(path string) bool { return strings.HasPrefix(directory, path+"/") }) {
		t.Errorf("state_directory %s is outside ReadWritePaths %q", directory, writablePaths)
	}
}

func TestSystemdUnitsStartAndStopTheirCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	for _, name := range []string{"chainlog-view@", "chainlog-proxy", "chainlog-controller@"} {
		unit, root := strings.ReplaceAll(readProjectFile(t, "deploy/"+name+".service"), "%i", "nl"), t.TempDir()
		// With ProtectSystem=strict, these are the only persistent directories that the command may write.
		writablePaths := make(map[string]bool)
		for setting, parent := range map[string]string{"CacheDirectory": "/var/cache/", "StateDirectory": "/var/lib/"} {
			for _, directory := range findGroups(`(?m)^`+setting+`=(.*)`, unit) {
				writablePaths[parent+directory] = true
				testutil.RequireNoError(t, os.MkdirAll(filepath.Join(root, parent, directory), 0o700))
			}
		}
		argv := strings.Fields(findGroups(`(?m)^ExecStart=(.*)`, unit)[0])
		argv[0] = harness.GetExecutable(t)
		for index := 1; index < len(argv); index++ {
			switch argument := argv[index]; {
			case strings.HasPrefix(argument, "/etc/chainlog/"):
				argv[index] = cluster.ConfigPath
			case strings.Contains(argument, ":"):
				argv[index] = testutil.Must(cluster.Ports.AllocateAddress())
			case writablePaths[argument]:
				argv[index] = filepath.Join(root, argument)
			case filepath.IsAbs(argument):
				t.Fatalf("%s uses %s, expected one of %v", name, argument, writablePaths)
			}
		}
		if argv[1] == "view" {
			argv = append(argv, "--shared-memory-directory", filepath.Join(root, "absent"))
		}
		interruptCommand(t, startServer(t, root, argv...))
	}
}

func generatePublicKey() string { return entry.GenerateSigner().GetPublicKey().String() }

func TestExpiryMetricNamesTheFirstGrantWithoutARenewal(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	start := time.Now().Truncate(time.Second)
	// issueGrant returns the sample that the metric has while the grant is the first to expire.
	issueGrant := func(key, permissions string, dayCount int, flags ...string) string {
		expiry := start.Add(time.Duration(dayCount) * 24 * time.Hour)
		arguments := []string{"grant", "nl/rtm", "--public-key", key, "--subject", "holder", "--allow", permissions, "--expires", expiry.Format(time.RFC3339)}
		receipt := harness.DecodeLine[struct{ Position uint64 }](t, cluster.MustRun("", append(arguments, flags...)...))
		return fmt.Sprintf("%d %g", receipt.Position, float64(expiry.Unix()))
	}
	samplePattern := regexp.MustCompile(`chainlog_grant_expiry_timestamp_seconds\{grant="(\d+)",role="(\w+)",shard="nl/rtm"\} (\S+)`)
	requireSamples := func(expected map[string]string) {
		t.Helper()
		samples := make(map[string]string)
		for _, match := range samplePattern.FindAllStringSubmatch(harness.ScrapeMetrics(t, cluster.Nodes[0].MonitoringAddress), -1) {
			samples[match[2]] = match[1] + " " + match[3]
		}
		if !maps.Equal(samples, expected) {
			t.Fatalf("the samples are %q, expected %q", samples, expected)
		}
	}
	// These fill the first page of the scan, and never expire.
	var lines strings.Builder
	for range 1100 {
		testutil.RequireNoError(t, json.NewEncoder(&lines).Encode(map[string]string{"public_key": generatePublicKey(), "subject": "reader"}))
	}
	path := filepath.Join(t.TempDir(), "readers.jsonl")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(lines.String()), 0o600))
	cluster.MustRun("", "grant", "nl/rtm", "--from-file", path, "--allow", "read")
	requireSamples(nil)

	brokerPath := filepath.Join(t.TempDir(), "broker.key")
	broker := harness.DecodeLine[map[string]string](t, cluster.MustRun("", "key", "generate", brokerPath))["public_key"]
	scanner, reader := generatePublicKey(), generatePublicKey()
	expected := map[string]string{"issuer": issueGrant(broker, "append,read,grant", 40)}
	readerSample := issueGrant(reader, "read", 9)
	expected["leaf"] = issueGrant(scanner, "append,read", 5)
	requireSamples(expected)

	// Fewer permissions, fewer types, another subject or an unrelated issuer renew nothing.
	issueGrant(scanner, "append", 20)
	issueGrant(scanner, "append,read", 20, "--types", "gate_")
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", scanner, "--subject", "other", "--allow", "append,read")
	issueGrant(scanner, "append,read", 20, "--key-file", brokerPath)
	requireSamples(expected)

	renewalSample := issueGrant(scanner, "append,read", 30)
	expected["leaf"] = readerSample
	requireSamples(expected)

	cluster.MustRun("", "revoke", "nl/rtm", "--public-key", reader)
	cluster.MustRun("", "revoke", "nl/rtm", "--public-key", broker)
	requireSamples(map[string]string{"leaf": renewalSample})
}
