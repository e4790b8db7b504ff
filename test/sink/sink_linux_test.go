package sink

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/ridgeway-exchange/chainlog/changefeed"
	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const shard = "nl/rtm"

type sinkTest struct {
	*harness.Cluster
	t           *testing.T
	databaseURL string
	connection  *pgx.Conn
}

func newSinkTest(t *testing.T) *sinkTest {
	t.Parallel()
	url, connection := startPostgres(t)
	return &sinkTest{harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t, url, connection}
}

// startSink returns once the sink is ready, with a function that sends it SIGKILL.
func (s *sinkTest) startSink() (killSink func()) {
	process := &devcluster.Process{
		Name: "sink", LogFile: filepath.Join(s.t.TempDir(), "log"),
		Command: []string{harness.GetExecutable(s.t), "sink", "postgres", "nl/*", "--config", s.ConfigPath, "--timeout", "1m", "--database", s.databaseURL + "&application_name=sink"},
	}
	testutil.RequireNoError(s.t, process.Start(harness.NewContext(s.t)))
	s.t.Cleanup(func() {
		if process.Kill(); s.t.Failed() || strings.Contains(process.ReadLogTail(), "goroutine ") {
			s.t.Errorf("the sink logged:\n%s", process.ReadLogTail())
		}
	})
	return process.Kill
}

func (s *sinkTest) getCursor(shard entry.ShardName) (cursor changefeed.Cursor) {
	testutil.RequireNoError(s.t, s.connection.QueryRow(s.t.Context(), `SELECT coalesce((SELECT cursor FROM chainlog_cursors WHERE shard = $1), '{}')`, shard).Scan(&cursor))
	return cursor
}

func (s *sinkTest) queryRows(query string, arguments ...any) []string {
	return testutil.Must(pgx.CollectRows(testutil.Must(s.connection.Query(s.t.Context(), query, arguments...)), pgx.RowTo[string]))
}

// requireExactTable compares the table with the shard's records once the replica has removed all erased content. It returns the row count.
func (s *sinkTest) requireExactTable(shard entry.ShardName) int {
	s.t.Helper()
	s.MustRun("", "compact", string(shard))
	ctx := harness.NewContext(s.t)
	logClient := testutil.Must(client.Open(testutil.Must(client.LoadConfig(s.ConfigPath))))
	defer logClient.Close()
	head := testutil.Must(logClient.GetConfirmedHead(ctx, shard, 0))
	harness.WaitUntil(s.t, "the sink has a cursor of the shard at its head", func() bool {
		cursor := s.getCursor(shard).Last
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
				expected = append(expected, fmt.Sprintf("%d %d %d %s %x", record.Position, index, record.Timestamp, strings.ReplaceAll(event.Type, "\x00", "\uFFFD"), event.Key))
			}
		}
	}
	actual := s.queryRows(`SELECT concat_ws(' ', position, index, (extract(epoch FROM timestamp) * 1000000)::bigint, type, encode(coalesce(key_bytes, convert_to(key, 'UTF8')), 'hex'))
		FROM chainlog_events WHERE shard = $1 ORDER BY position, index`, shard)
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("the table's %d rows differ from the %d events of %s", len(actual), len(expected), shard)
	}
	return len(actual)
}

func TestEveryPayloadIsStoredAsJSONOrAsBytes(t *testing.T) {
	s := newSinkTest(t)
	asJSON := []string{`{"note": "\\u0000 😀", "holder": "Mærsk'); --"}`, `null`, `[1, -0.5]`, `"text"`}
	asBytes := []string{
		``, `{`, "\x00\xff", `"\u0000"`, `{"\u0000": 1}`, `"\ud800"`, "\"\xff\"", `1e1000000`, `1e-99999999999999999999`, strings.Repeat("9", 200_000),
		strings.Repeat("[", 9000) + strings.Repeat("]", 9000),
	}
	var events []entry.Event
	var expected []string
	for index, payload := range slices.Concat(asJSON, asBytes) {
		if events = append(events, entry.NewEvent("scan", []byte("box"), []byte(payload))); index >= len(asJSON) {
			payload = fmt.Sprintf("bytes %x", payload)
		}
		expected = append(expected, payload)
	}
	s.AppendVerbatim(shard, events...)
	s.startSink()
	s.requireExactTable(shard)
	if actual := s.queryRows(`SELECT concat(payload::text, 'bytes ' || encode(payload_bytes, 'hex')) FROM chainlog_events ORDER BY index`); !slices.Equal(actual, expected) {
		t.Errorf("the payloads are %.60q, expected %.60q", actual, expected)
	}
}

func TestSinkFollowsAPortThatOpensLater(t *testing.T) {
	s := newSinkTest(t)
	s.startSink()
	s.MustRun("", "shard", "create", "nl/eem")
	s.MustRun(harness.FormatEvents("box", 3), "append", "nl/eem")
	if rowCount := s.requireExactTable("nl/eem"); rowCount != 3 {
		t.Errorf("the port has %d rows, expected 3", rowCount)
	}
}

func TestSinkRefusesADatabaseThatItCannotUse(t *testing.T) {
	s := newSinkTest(t)
	testutil.Must(s.connection.Exec(t.Context(), `CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0`))
	testutil.Must(s.connection.Exec(t.Context(), `CREATE TABLE chainlog_events (id integer)`))
	for url, expected := range map[string]string{
		s.databaseURL + "&dbname=latin": "encoding is LATIN1", s.databaseURL + "&dbname=absent": "does not exist",
		s.databaseURL: `column "shard" does not exist`, "postgres://user:SECRET@[host": "URL",
	} {
		if result := s.Run("", "sink", "postgres", shard, "--database", url); result.ExitCode == 0 || !strings.Contains(result.Stderr, expected) || strings.Contains(result.Stderr, "SECRET") {
			t.Errorf("%s gave the exit code %d and %q, expected an error with %q", url, result.ExitCode, result.Stderr, expected)
		}
	}
}

func TestSinkCopiesADroppedTableAgain(t *testing.T) {
	s := newSinkTest(t)
	s.MustRun(harness.FormatEvents("box", 3), "append", shard)
	killSink := s.startSink()
	s.requireExactTable(shard)
	killSink()
	testutil.Must(s.connection.Exec(t.Context(), `DROP TABLE chainlog_events`))
	s.startSink()
	s.requireExactTable(shard)
}

func TestSinkExitsIfAnIndexOrATriggerRefusesARow(t *testing.T) {
	s := newSinkTest(t)
	s.startSink()()
	var note strings.Builder
	for range 400 {
		note.WriteString(rand.Text())
	}
	s.AppendVerbatim(shard, entry.NewEvent("scan", []byte("box"), fmt.Appendf(nil, `{"note":%q}`, note.String())))
	for _, testCase := range []struct{ statement, expected string }{
		{`CREATE INDEX ON chainlog_events ((payload->>'note'))`, "SQLSTATE 54000"},
		{`CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''refused''; END';
			CREATE TRIGGER refuse_row BEFORE INSERT ON chainlog_events FOR EACH ROW EXECUTE FUNCTION refuse_row()`, "SQLSTATE P0001"},
	} {
		testutil.Must(s.connection.Exec(t.Context(), testCase.statement))
		if result := s.Run("", "sink", "postgres", shard, "--database", s.databaseURL); result.ExitCode != 1 || !strings.Contains(result.Stderr, testCase.expected) {
			t.Errorf("the sink gave the exit code %d and %q, expected 1 and %q", result.ExitCode, result.Stderr, testCase.expected)
		}
	}
}

func TestTableStaysExactThroughKillsAndErasures(t *testing.T) {
	s := newSinkTest(t)
	const roundCount, keyCount = 8, 200
	repeated := s.AppendVerbatim(shard, entry.NewEvent("first\x00", []byte("\xff\x00"), nil), entry.NewEvent("second", []byte("\xff\x00"), []byte{0}))
	for round := range roundCount {
		s.MustRun(harness.FormatEvents("box", keyCount), "append", shard)
		s.MustRun("", "erase", shard, "--key", fmt.Sprint("box-", round))
		// Two sinks compete for the cursor, and are killed while they write.
		killFirst, killSecond, startCursor := s.startSink(), s.startSink(), s.getCursor(shard)
		load := s.StartLoad(shard, 1)
		harness.WaitUntil(t, "a sink commits", func() bool { return s.getCursor(shard) != startCursor })
		killFirst()
		killSecond()
		load.StopAndCheck()
	}
	s.startSink()
	rowCount := s.requireExactTable(shard)
	testutil.Must(s.connection.Exec(t.Context(), `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'sink'`))
	s.MustRun("", "erase", shard, "--position", fmt.Sprint(repeated), "--index", "1")
	s.MustRun("", "erase", shard, "--key", "box-100")
	if remaining := s.requireExactTable(shard); remaining != rowCount-1-roundCount {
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
			if s.requireExactTable(shard); !isRunning {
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
			if rowCount := s.requireExactTable(shard); rowCount != 40 {
				t.Errorf("the table has %d rows, expected the 10 of the backup and 30 new ones", rowCount)
			}
		})
	}
}
