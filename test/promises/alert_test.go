package promises

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestViewAndRelayKeepReportingTheForkThatStoppedThem(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{})
	f.appendEntries(3)
	for _, process := range f.Nodes {
		process.Kill()
	}
	var images, metricsAddresses []string
	for _, process := range f.Nodes {
		images = append(images, f.copyDisk(process))
	}
	f.MustStart(f.Nodes...)
	f.waitUntilHealthy()
	f.appendEntries(10)
	for _, command := range []string{"view", "relay"} {
		address, metricsAddress := testutil.Must(f.Ports.AllocateAddress()), testutil.Must(f.Ports.AllocateAddress())
		process := &devcluster.Process{
			Name: command, Address: address, LogFile: filepath.Join(t.TempDir(), command+".log"),
			Command: []string{harness.GetExecutable(t), command, string(mainShard), "--listen", address, "--metrics-listen", metricsAddress, "--config", f.ConfigPath},
		}
		t.Cleanup(process.Kill)
		f.MustStart(process)
		metricsAddresses = append(metricsAddresses, metricsAddress)
	}
	for index, process := range f.Nodes {
		f.restoreDisk(process, images[index], true)
	}
	f.MustStart(f.Nodes...)
	f.appendEntries(20)

	for _, address := range metricsAddresses {
		harness.WaitUntil(t, "the server reports the fork", func() bool {
			return strings.Contains(harness.ScrapeMetrics(t, address), "\nchainlog_integrity_failure 1\n")
		})
		response, err := http.Get("http://" + address + "/readyz")
		testutil.RequireNoError(t, err)
		if response.Body.Close(); response.StatusCode == http.StatusOK {
			t.Errorf("the server with metrics at %s is ready after the fork", address)
		}
	}
}

func TestStatusNamesALogTimeThatIsAhead(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFixture(t, fixtureOptions{isInstrumented: true, defect: "clocks-ahead"})
	f.appendEntries(1)
	if result := f.Run("", "status", string(mainShard), "--check"); result.ExitCode != 1 || !strings.Contains(result.Stdout, `"log_time_ahead"`) {
		t.Errorf("expected exit code 1 and the problem log_time_ahead: %s", result)
	}
	f.MustRun("", "status", "--wait")
}

func TestGrantMayExpireBeforeALogTimeThatIsAhead(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFixture(t, fixtureOptions{isInstrumented: true, defect: "clocks-ahead"})
	f.appendEntries(1)
	var err error
	publicKey := entry.GenerateSigner().GetPublicKey().String()
	if result := f.Run("", "grant", string(mainShard), "--public-key", publicKey, "--subject", "scanner", "--allow", "append", "--expires", "30d"); result.ExitCode != 0 {
		err = errors.New(result.String())
	}
	testutil.ExpectFailure(t, "has already passed at log time", err)
}
