package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/backup"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// maxPrintedRangeCount limits the text output. The JSON output lists all damage.
const maxPrintedRangeCount = 10

func newFsckCommand(app *application) *cobra.Command {
	var backupDirectory, trustPath string
	command := &cobra.Command{
		Use:   "fsck (--config NODE_CONFIG | --backup DIRECTORY)",
		Short: "Check the files of a stopped node, or of a backup",
		Long: `Reads every record and checks its checksum, the hash chain, each stub against its tombstone and the
checkpoint states, and also a node's write-ahead log, or that each shard of a backup is present and
reaches its signed head. It changes nothing, and exits with 5 if it finds damage.
A node repairs damage from its peers, and 'chainlog backup --scrub' repairs a backup.`,
		Example: "  chainlog fsck --config /etc/chainlog/node.json\n  chainlog fsck --backup /backup/nl",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runFsck(command.Context(), backupDirectory, trustPath)
		},
	}
	command.Flags().StringVar(&backupDirectory, "backup", "", "check the backup in `DIRECTORY` instead of a node")
	command.Flags().StringVar(&trustPath, "trust", "", "trust `FILE` with the trusted_replica_sets of a backup that lacks endorsements")
	return command
}

func (app *application) checkFiles(ctx context.Context, backupDirectory, trustPath string) (*node.CheckReport, error) {
	bar := app.newProgressBar(-1, "checking records")
	defer bar.Finish() //nolint:errcheck // A bar that cannot be drawn does not affect the result.
	onProgress := func(recordCount int) { _ = bar.Add(recordCount) }
	if backupDirectory != "" {
		trust := new(client.Trust)
		if trustPath != "" {
			var err error
			if trust, err = client.LoadTrust(trustPath); err != nil {
				return nil, asUsageError(err)
			}
		}
		shards, omitted, err := backup.Check(ctx, backupDirectory, trust.ReplicaSets, onProgress)
		if len(omitted) > 0 {
			app.printNotice("warning: the registry also lists %v, which no run has copied to this backup", omitted)
		}
		return &node.CheckReport{Shards: shards}, err
	}
	config, err := app.loadNodeConfig()
	if err != nil {
		return nil, err
	}
	return node.Check(ctx, config, onProgress)
}

func (app *application) runFsck(ctx context.Context, backupDirectory, trustPath string) error {
	report, err := app.checkFiles(ctx, backupDirectory, trustPath)
	if err != nil {
		return err
	}
	app.printJSON(struct {
		IsIntact bool `json:"intact"`
		*node.CheckReport
	}{report.IsIntact(), report})
	rows := [][]string{{"SHARD", "POSITIONS", "RESULT"}}
	for _, shard := range report.Shards {
		rows = append(rows, []string{string(shard.Shard), fmt.Sprintf("%d-%d", shard.FirstPosition, shard.Position), describeShardCheck(shard)})
	}
	app.printTable(rows)
	for _, path := range report.DamagedSnapshotFiles {
		app.printText("%s is damaged: delete it, and the node replaces it", path)
	}
	if report.MissingStoreCount > 0 {
		app.printText("storage/shards lacks the directories of %d replicas that the write-ahead log holds", report.MissingStoreCount)
	}
	remedy := "run 'chainlog backup --scrub' to replace them"
	if backupDirectory == "" {
		remedy = "start the node, which repairs them from its peers"
		if report.LogError != "" {
			app.printText("write-ahead log: %s", report.LogError)
		} else {
			app.printText("write-ahead log: %d intact records", report.LogRecordCount)
		}
	}
	if report.IsIntact() {
		return nil
	}
	return markReported(entry.Errorf(entry.CodeCorruptData, "some files are damaged; %s", remedy), exitIntegrity)
}

func describeShardCheck(report storage.Report) string {
	if report.IsIntact() {
		return "intact"
	}
	var findings []string
	if report.StateError != "" {
		findings = append(findings, report.StateError)
	}
	if report.HeadError != "" {
		findings = append(findings, report.HeadError)
	}
	ranges := report.Damage.Ranges
	for _, damaged := range ranges[:min(len(ranges), maxPrintedRangeCount)] {
		findings = append(findings, fmt.Sprintf("positions %d-%d are damaged", damaged.From, damaged.To))
	}
	if len(ranges) > maxPrintedRangeCount {
		findings = append(findings, fmt.Sprintf("%d more ranges", len(ranges)-maxPrintedRangeCount))
	}
	if len(report.Damage.Checkpoints) > 0 {
		findings = append(findings, fmt.Sprintf("the states of checkpoints %v are damaged", report.Damage.Checkpoints))
	}
	if len(report.DamagedFiles) > 0 {
		findings = append(findings, fmt.Sprintf("%d files of evicted segments are missing or damaged, such as %s", len(report.DamagedFiles), report.DamagedFiles[0]))
	}
	if report.HasJournal {
		findings = append(findings, "an interrupted compaction, which the next start finishes, may be the cause")
	}
	return strings.Join(findings, "; ")
}
