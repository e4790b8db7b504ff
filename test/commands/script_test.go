package commands

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// TestCommandScripts runs testdata/script. Beside the standard commands, a script has:
//
//	cluster SHARDS VIEW_COUNT  start a cluster, and set $CHAINLOG_CONFIG and $CLUSTER
//	chainlog ARGUMENT...       run chainlog, which must exit with 0
//	exits CODE ARGUMENT...     run chainlog, which must exit with CODE
//	capture NAME REGEXP        set $NAME to the first group that matches the last standard output
//	replace IN OUT REGEXP TEXT copy file IN to OUT with TEXT in place of each match, of which there must be one
func TestCommandScripts(t *testing.T) {
	t.Parallel()
	executable := harness.GetExecutable(t)
	testscript.Run(t, testscript.Params{
		Dir: filepath.Join("testdata", "script"),
		Setup: func(env *testscript.Env) error {
			env.Values["test"] = env.T()
			env.Setenv("PATH", filepath.Dir(executable)+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("GORACE", os.Getenv("GORACE"))
			env.Setenv("MODULE_ROOT", harness.GetModuleRoot())
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"cluster":  startScriptCluster,
			"chainlog": func(ts *testscript.TestScript, _ bool, arguments []string) { runScriptCommand(ts, 0, arguments) },
			"exits": func(ts *testscript.TestScript, _ bool, arguments []string) {
				expected, err := strconv.Atoi(arguments[0])
				ts.Check(err)
				runScriptCommand(ts, expected, arguments[1:])
			},
			"capture": captureOutput,
			"replace": replaceInFile,
		},
	})
}

func startScriptCluster(ts *testscript.TestScript, _ bool, arguments []string) {
	viewCount, err := strconv.Atoi(arguments[1])
	ts.Check(err)
	options := devcluster.Options{ViewCount: viewCount}
	for name := range strings.SplitSeq(arguments[0], ",") {
		options.Shards = append(options.Shards, entry.ShardName(name))
	}
	cluster := harness.StartCluster(ts.Value("test").(testing.TB), options)
	ts.Setenv("CHAINLOG_CONFIG", cluster.ConfigPath)
	ts.Setenv("CLUSTER", cluster.Directory)
}

func runScriptCommand(ts *testscript.TestScript, expectedExitCode int, arguments []string) {
	exitCode := 0
	err := ts.Exec("chainlog", append([]string{fmt.Sprintf("--timeout=%s", harness.Timeout)}, arguments...)...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		exitCode = exit.ExitCode()
	} else {
		ts.Check(err)
	}
	if exitCode != expectedExitCode {
		ts.Fatalf("chainlog exited with %d, expected %d", exitCode, expectedExitCode)
	}
}

func captureOutput(ts *testscript.TestScript, _ bool, arguments []string) {
	match := regexp.MustCompile(arguments[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("the standard output does not match %s", arguments[1])
	}
	ts.Setenv(arguments[0], match[1])
}

func replaceInFile(ts *testscript.TestScript, _ bool, arguments []string) {
	text, pattern := ts.ReadFile(arguments[0]), regexp.MustCompile(arguments[2])
	if !pattern.MatchString(text) {
		ts.Fatalf("%s does not match %s", arguments[0], pattern)
	}
	ts.Check(os.WriteFile(ts.MkAbs(arguments[1]), []byte(pattern.ReplaceAllLiteralString(text, arguments[3])), 0o600))
}
