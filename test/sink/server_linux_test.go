package sink

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// startPostgres starts a server on a Unix socket, and returns its URL and a connection.
func startPostgres(t *testing.T) (url string, connection *pgx.Conn) {
	testutil.SkipIfShort(t)
	output, err := exec.Command("pg_config", "--bindir").Output()
	programDirectory := strings.TrimSpace(string(output))
	if err == nil {
		_, err = os.Stat(filepath.Join(programDirectory, "initdb"))
	}
	testutil.RequirePrerequisite(t, "a PostgreSQL server", err)
	directory := testutil.Must(os.MkdirTemp("/tmp", "chainlog-postgres-")) //nolint:usetesting // A socket's path must be short, and the server's user must reach it.
	t.Cleanup(func() { testutil.RequireNoError(t, os.RemoveAll(directory)) })
	attributes := &syscall.SysProcAttr{}
	// PostgreSQL refuses to run as root.
	if nobodyID := 65534; os.Geteuid() == 0 {
		attributes.Credential = &syscall.Credential{Uid: uint32(nobodyID), Gid: uint32(nobodyID)}
		testutil.RequireNoError(t, os.Chown(directory, nobodyID, nobodyID))
	}
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(programDirectory, name), append(arguments, "-D", directory)...)
		command.Dir, command.SysProcAttr = directory, attributes
		return command
	}
	if output, err := newCommand("initdb", "--username", "postgres", "--auth", "trust", "--encoding", "UTF8", "--no-locale", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	server := newCommand("postgres", "-F", "-h", "", "-k", directory)
	testutil.RequireNoError(t, server.Start())
	t.Cleanup(func() { _, _ = server.Process.Signal(syscall.SIGQUIT), server.Wait() })
	url = "postgres:///postgres?user=postgres&host=" + directory
	harness.WaitUntil(t, "PostgreSQL accepts connections", func() bool {
		connection, err = pgx.Connect(t.Context(), url)
		return err == nil
	})
	return url, connection
}
