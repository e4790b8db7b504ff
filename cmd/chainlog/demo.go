package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

func newDemoCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show the main job and each promise on a temporary cluster",
		Long: `Starts two countries as real processes, appends and reads custody events, kills nodes, forges and erases,
and checks each result. It then deletes the cluster. To experiment yourself, use 'chainlog dev'.`,
		Example: "  chainlog demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := app.withLongTimeout(command.Context(), clusterStartTimeout)
			defer cancel()
			cluster, err := devcluster.Start(ctx, devcluster.Options{Shards: []entry.ShardName{demoShard, demoOtherShard}, ViewCount: devViewCount})
			if err != nil {
				return err
			}
			return errors.Join(app.runDemo(&demo{ctx: ctx, cluster: cluster}), cluster.Close())
		},
	}
}

func (app *application) runDemo(d *demo) error {
	for _, step := range d.listSteps() {
		observation := step.run()
		if d.err != nil {
			return fmt.Errorf("demo step %q: %w", step.title, d.err)
		}
		app.printResult(map[string]string{"step": step.title, "result": observation}, "%s\n  %s", step.title, strings.ReplaceAll(observation, "\n", "\n  "))
		if err := app.flushOutput(); err != nil {
			return err
		}
	}
	app.printText("\nNext: run 'chainlog dev' for a cluster of your own, and 'chainlog --help' for the commands.")
	return nil
}

// demo runs commands against a cluster. After the first failure it does nothing, and keeps the error.
type demo struct {
	ctx     context.Context
	cluster *devcluster.Cluster
	err     error

	scannerKeyFile   string
	inspectorKeyFile string
	// receipts are those of the shipment's events.
	receipts   []demoLine
	killedNode *devcluster.Process
}

// demoLine has the members of the commands' JSON lines that the demo looks at.
type demoLine struct {
	PublicKey     string `json:"public_key"`
	Outcome       string `json:"outcome"`
	Code          string `json:"code"`
	Position      uint64 `json:"position"`
	ChainHash     string `json:"chain_hash"`
	Found         bool   `json:"found"`
	StateDigest   string `json:"state_digest"`
	RestoredFrom  uint64 `json:"restored_from"`
	VerifiedCount uint64 `json:"verified_count"`
	ErasedCount   uint64 `json:"erased_count"`
	State         struct {
		Holder      string `json:"holder"`
		CustomsHold bool   `json:"customs_hold"`
	} `json:"state"`
}

// runCommand runs chainlog in this process, requires expectedExitCode, and returns its output.
func (d *demo) runCommand(expectedExitCode int, stdin string, arguments ...string) string {
	if d.err != nil {
		return ""
	}
	var stdout bytes.Buffer
	exitCode := runCommandLine(d.ctx, append([]string{"--json", "--config", d.cluster.ConfigPath}, arguments...), strings.NewReader(stdin), &stdout, io.Discard)
	d.require(exitCode == expectedExitCode, "chainlog %s exited with %d, expected %d: %s", strings.Join(arguments, " "), exitCode, expectedExitCode, &stdout)
	return stdout.String()
}

// runForLine is runCommand, but returns the last line decoded.
func (d *demo) runForLine(expectedExitCode int, stdin string, arguments ...string) (line demoLine) {
	for text := range strings.Lines(d.runCommand(expectedExitCode, stdin, arguments...)) {
		line = demoLine{}
		d.check(json.Unmarshal([]byte(text), &line))
	}
	return line
}

// run is runForLine for a command without input that must succeed.
func (d *demo) run(arguments ...string) demoLine { return d.runForLine(exitDone, "", arguments...) }

func (d *demo) require(condition bool, format string, arguments ...any) {
	if !condition {
		d.check(fmt.Errorf(format, arguments...))
	}
}

func (d *demo) check(err error) { d.err = cmp.Or(d.err, err) }
