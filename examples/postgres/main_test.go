package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const shard = "nl/rtm"

func TestMain(m *testing.M) { harness.Main(m) }

// sinkTest has a cluster, and a schema of its own in the server that CHAINLOG_TEST_POSTGRES_URL names.
type sinkTest struct {
	*harness.Cluster
	t          *testing.T
	connection *pgx.Conn
	// environment selects that schema.
	environment []string
}

func newSinkTest(t *testing.T) *sinkTest {
	url := os.Getenv("CHAINLOG_TEST_POSTGRES_URL")
	if url == "" {
		t.Skip("CHAINLOG_TEST_POSTGRES_URL is not set; .ci/test-postgres starts a server")
	}
	t.Parallel()
	connection, schemaName := testutil.Must(pgx.Connect(t.Context(), url)), "test_"+strings.ToLower(rand.Text())
	testutil.Must(connection.Exec(t.Context(), fmt.Sprintf("CREATE SCHEMA %[1]s; SET search_path = %[1]s", schemaName)))
	testutil.Must(connection.Exec(t.Context(), schema))
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	return &sinkTest{cluster, t, connection, append(os.Environ(),
		"PGOPTIONS=-c search_path="+schemaName, "PGAPPNAME="+schemaName, "DATABASE_URL="+url, "CHAINLOG_CONFIG="+cluster.ConfigPath)}
}

// startSink runs the command of the guide, and returns a function that sends it SIGKILL.
func (s *sinkTest) startSink() (killSink func()) {
	_, script, _ := strings.Cut(string(testutil.Must(os.ReadFile("../../docs/guides/change-feed.md"))), "```sh\n")
	script, _, _ = strings.Cut(script, "```")
	executable := harness.BuildOnce(s.t, "sink", func(path string) error {
		return exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", harness.IsRaceEnabled()), "-o", path).Run()
	})
	// With go run, the signal would not reach the program.
	command := exec.Command("sh", "-ec", strings.Replace(script, "go run .", "exec "+executable, 1))
	var output bytes.Buffer
	command.Dir, command.Env, command.Stderr = harness.GetModuleRoot(), s.environment, &output
	testutil.RequireNoError(s.t, command.Start())
	killSink = func() {
		if command.ProcessState != nil {
			return
		}
		_, _ = command.Process.Kill(), command.Wait() // The exit code shows whether it was still running.
		if command.ProcessState.ExitCode() != -1 || strings.Contains(output.String(), "DATA RACE") || s.t.Failed() {
			s.t.Errorf("the sink ended with %s and logged:\n%s", command.ProcessState, &output)
		}
	}
	s.t.Cleanup(killSink)
	return killSink
}

func (s *sinkTest) getCursor() (cursor client.Cursor) {
	var chainHash []byte
	testutil.RequireNoError(s.t, s.connection.QueryRow(s.t.Context(),
		`SELECT coalesce(max(position), 0), (array_agg(chain_hash))[1] FROM chainlog_cursors`).Scan(&cursor.Position, &chainHash))
	copy(cursor.ChainHash[:], chainHash)
	return cursor
}

// requireExactTable compares the table with the shard's records once the replica has removed all erased content. It returns the row count.
func (s *sinkTest) requireExactTable() int {
	s.t.Helper()
	s.MustRun("", "compact", shard)
	ctx := harness.NewContext(s.t)
	logClient := testutil.Must(client.Open(testutil.Must(client.LoadConfig(s.ConfigPath))))
	defer logClient.Close()
	head := testutil.Must(logClient.GetConfirmedHead(ctx, shard, 0))
	harness.WaitUntil(s.t, "the sink has a cursor of the shard at its head", func() bool {
		cursor := s.getCursor()
		return cursor.Position >= head.Size && logClient.CheckCursor(ctx, shard, cursor) == nil
	})
	var positions []uint64
	for position := range head.Size {
		positions = append(positions, position+1)
	}
	var expected []string
	for _, record := range testutil.Must(logClient.GetRecords(ctx, shard, positions...)) {
		for index, event := range record.Entry.Events {
			if !event.IsStub() {
				expected = append(expected, fmt.Sprintf("%d %d %d %s %x %x", record.Position, index, record.Timestamp, replaceNUL(event.Type), event.Key, event.Payload))
			}
		}
	}
	actual := testutil.Must(pgx.CollectRows(testutil.Must(s.connection.Query(ctx,
		`SELECT concat_ws(' ', position, index, (extract(epoch FROM timestamp) * 1000000)::bigint, type, encode(key, 'hex'), encode(payload, 'hex'))
		FROM chainlog_events ORDER BY position, index`)), pgx.RowTo[string]))
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("the table's %d rows differ from the shard's %d events", len(actual), len(expected))
	}
	return len(actual)
}

func TestTableStaysExactThroughKillsAndErasures(t *testing.T) {
	s := newSinkTest(t)
	const roundCount, keyCount = 8, 200
	repeated := s.AppendVerbatim(shard, entry.NewEvent("first\x00", []byte("\xff\x00"), nil), entry.NewEvent("second", []byte("\xff\x00"), []byte{0}))
	for round := range roundCount {
		s.MustRun(harness.FormatEvents("box", keyCount), "append", shard)
		s.MustRun("", "erase", shard, "--key", fmt.Sprint("box-", round))
		// Two sinks compete for the cursor, and are killed while they write.
		startCursor, killFirst, killSecond := s.getCursor(), s.startSink(), s.startSink()
		load := s.StartLoad(shard, 1)
		harness.WaitUntil(t, "a sink commits", func() bool { return s.getCursor() != startCursor })
		killFirst()
		killSecond()
		load.StopAndCheck()
	}
	s.startSink()
	rowCount := s.requireExactTable()
	testutil.Must(s.connection.Exec(t.Context(), `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = current_schema`))
	s.MustRun("", "erase", shard, "--position", fmt.Sprint(repeated), "--index", "1")
	s.MustRun("", "erase", shard, "--key", "box-100")
	if remaining := s.requireExactTable(); remaining != rowCount-1-roundCount {
		t.Errorf("%d of %d rows remain, expected the erasure of %d", remaining, rowCount, 1+roundCount)
	}
}

func TestTableStaysExactThroughARestoreWithLoss(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("isRunning=", isRunning), func(t *testing.T) {
			s, backup := newSinkTest(t), filepath.Join(t.TempDir(), "backup")
			killSink := s.startSink()
			s.MustRun(harness.FormatEvents("kept", 10), "append", shard)
			s.MustRun("", "backup", "nl/*", backup)
			s.MustRun(harness.FormatEvents("lost", 10), "append", shard)
			s.MustRun("", "erase", shard, "--key", "kept-0")
			if s.requireExactTable(); !isRunning {
				killSink()
			}
			node := s.Nodes[0]
			node.Kill()
			testutil.RequireNoError(t, node.Wipe())
			harness.Run(t, "", "restore", "nl/*", backup, "--config", node.Command[slices.Index(node.Command, "--config")+1]).RequireExitCode(t, 0)
			s.MustStart(node)
			harness.WaitUntil(t, "the shards are recovered", func() bool { return s.RecoverWithLoss("nl/*").ExitCode == 0 })
			// The new history is longer than the lost one, so a position alone would not show the loss.
			s.MustRun(harness.FormatEvents("new", 30), "append", shard)
			if !isRunning {
				s.startSink()
			}
			if rowCount := s.requireExactTable(); rowCount != 40 {
				t.Errorf("the table has %d rows, expected the 10 of the backup and 30 new ones", rowCount)
			}
		})
	}
}
