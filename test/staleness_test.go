package test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

// setMaxStaleness edits the configuration files of running processes.
func setMaxStaleness(t *testing.T, limit string, processes ...*devcluster.Process) {
	t.Helper()
	for _, process := range processes {
		path := process.Command[slices.Index(process.Command, "--config")+1]
		var config map[string]any
		testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(path)), &config))
		config["max_staleness"] = limit
		testutil.RequireNoError(t, fileutil.WriteJSON(path, config, 0o600))
	}
}

// startMonitoredServer runs the command view or relay, and returns it with its metrics address.
func startMonitoredServer(t *testing.T, cluster *harness.Cluster, command string) (*devcluster.Process, string) {
	address, metricsAddress := testutil.Must(cluster.Ports.AllocateAddress()), testutil.Must(cluster.Ports.AllocateAddress())
	process := &devcluster.Process{
		Name: command, Address: address, LogFile: filepath.Join(t.TempDir(), command+".log"),
		Command: []string{harness.GetExecutable(t), command, "nl/*", "--listen", address, "--metrics-listen", metricsAddress, "--config", cluster.ConfigPath},
	}
	t.Cleanup(process.Kill)
	cluster.MustStart(process)
	return process, metricsAddress
}

func newReadinessProbe(address string) func() error {
	return func() error {
		response, err := http.Get("http://" + address + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return entry.Errorf(entry.CodeNotReady, "/readyz has status %d", response.StatusCode)
		}
		return nil
	}
}

func TestServersWithoutAMajoritySendNoContentUntilTheLimitIsRaised(t *testing.T) {
	t.Parallel()
	cluster, ctx, reader := harness.StartCluster(t, devcluster.Options{}), harness.NewContext(t), entry.GenerateSigner()
	cluster.MustRun("", "grant", "nl/rtm", "--public-key", reader.GetPublicKey().String(), "--subject", "reader", "--allow", "read")
	position := harness.AppendAndGetPosition(t, cluster, 1)
	viewProcess, viewMetrics := startMonitoredServer(t, cluster, "view")
	relayProcess, relayMetrics := startMonitoredServer(t, cluster, "relay")
	survivor := cluster.Nodes[0]

	certificate := testutil.Must(transport.NewCertificate(reader.GetPrivateKey()))
	getTarget := func(process *devcluster.Process) transport.Target {
		return transport.Target{Address: process.Address, Unauthenticated: true}
	}
	connectTo := func(process *devcluster.Process) (*http.Client, string) {
		httpClient := transport.NewHTTPClient(certificate, getTarget(process))
		t.Cleanup(httpClient.CloseIdleConnections)
		return httpClient, getTarget(process).GetURL()
	}
	replicaClient, viewClient := transport.NewReadClient(connectTo(survivor)), transport.NewViewClient(connectTo(viewProcess))
	reads := map[string]func() error{
		"replica read": func() error {
			_, err := replicaClient.Read(ctx, connect.NewRequest(&api.ReadRequest{Shard: "nl/rtm", MinPosition: position}))
			return err
		},
		"view read": func() error {
			_, err := viewClient.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: &api.ViewQuery{Shard: "nl/rtm"}, Key: "relayed-0"}))
			return err
		},
		"view probe": newReadinessProbe(viewMetrics), "relay probe": newReadinessProbe(relayMetrics),
	}
	waitForCode := func(expected entry.Code) {
		t.Helper()
		for name, read := range reads {
			harness.WaitUntil(t, "the "+name+" has the code '"+string(expected)+"'", func() bool { return entry.GetCode(read()) == expected })
		}
	}
	waitForCode("")
	streams := map[string]*transport.Conn{}
	for _, process := range []*devcluster.Process{survivor, viewProcess, relayProcess} {
		conn := testutil.Must(transport.Dial(ctx, certificate, getTarget(process), transport.ProtocolTail))
		context.AfterFunc(ctx, func() { conn.Close() })
		testutil.RequireNoError(t, conn.WriteMessage(transport.FrameTailRequest, &api.TailRequest{Shard: "nl/rtm", FromPosition: position + 1, RefuseRedirect: true}))
		testutil.RequireNoError(t, conn.ReadMessage(transport.FrameTailStatus, &api.TailStatus{}))
		streams[process.Name] = conn
	}

	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	setMaxStaleness(t, "2s", survivor, viewProcess, relayProcess)
	waitForCode(entry.CodeNotReady)
	for name, conn := range streams {
		var err error
		for err == nil {
			_, _, err = conn.ReadFrame()
		}
		if entry.GetCode(err) != entry.CodeNotReady {
			t.Errorf("the open stream of %s ended with %v, expected %s", name, err, entry.CodeNotReady)
		}
	}
	harness.WaitUntil(t, "status names the problem", func() bool { return strings.Contains(cluster.Run("", "status").Stdout, "staleness_exceeded") })
	// The administrator's key may have been rotated, so it is refused too.
	cluster.RequireFailureAtTimeout(3*time.Second, harness.Failure{ExitCode: 3, Texts: []string{"max_staleness"}}, "", "backup", "nl/rtm", t.TempDir())
	survivor.Stop()
	cluster.MustStart(survivor)
	harness.WaitUntil(t, "the restarted replica refuses a read as stale", func() bool {
		err := reads["replica read"]()
		if err == nil {
			t.Fatal("a restart made the stale replica serve")
		}
		return strings.Contains(err.Error(), "max_staleness")
	})

	setMaxStaleness(t, "30m", survivor, viewProcess, relayProcess)
	waitForCode("")
	if backup := cluster.MustRun("", "backup", "nl/rtm", t.TempDir()); harness.DecodeLines[harness.ResultLine](t, backup)[0].Position < position {
		t.Errorf("the operator's backup ends before position %d: %s", position, backup)
	}
	setMaxStaleness(t, "2s", survivor, viewProcess, relayProcess)
	waitForCode(entry.CodeNotReady)
	cluster.MustStart(cluster.Nodes[1])
	waitForCode("")
}

func TestEmbeddedViewReportsItsStalenessAndStopsAtTheErasureDeadline(t *testing.T) {
	t.Parallel()
	const erasureDeadline = 3 * time.Second
	cluster := harness.StartCluster(t, devcluster.Options{ConfigureNode: func(config *node.Config) { config.ErasureDeadline = client.Duration(erasureDeadline) }})
	ctx, position := harness.NewContext(t), harness.AppendAndGetPosition(t, cluster, 1)
	embedded, err := view.Open(ctx, cluster.Client, custody.NewDefinition(), []entry.ShardName{"nl/rtm"}, view.Options{Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, embedded.Close()) })
	testutil.RequireNoError(t, embedded.WaitUntilReady(ctx))
	readyAt := time.Now()
	harness.WaitUntil(t, "the nodes confirm the idle view", func() bool { return time.Since(readyAt) > embedded.GetStatus()[0].Staleness })

	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	time.Sleep(erasureDeadline)
	if status := embedded.GetStatus()[0]; status.Phase != view.PhaseStale || status.Staleness < erasureDeadline || status.Position != 0 {
		t.Errorf("status = %+v, expected a stale view", status)
	}
	readContext, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	_, err = embedded.Get(readContext, "nl/rtm", []byte("relayed-0"), 0)
	testutil.RequireCode(t, err, entry.CodeNotReady)
	_, err = embedded.ReadAt(readContext, view.Positions{"nl/rtm": 0}, func(*view.Reader) error { return nil })
	testutil.RequireCode(t, err, entry.CodeNotReady)
	_, err = embedded.ComputeDigest(readContext, "nl/rtm", 0)
	testutil.RequireCode(t, err, entry.CodeNotReady)

	cluster.MustStart(cluster.Nodes[1])
	harness.WaitUntil(t, "the view serves again", func() bool {
		row, err := embedded.Get(ctx, "nl/rtm", []byte("relayed-0"), position)
		return err == nil && row.Found
	})
}
