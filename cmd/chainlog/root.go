package main

import (
	"bufio"
	"context"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/proxy"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

const (
	configEnvironmentVariable = "CHAINLOG_CONFIG"
	defaultConfigPath         = ".chainlog/config.json"
	defaultTimeout            = 10 * time.Second
)

// application holds the global flags and the standard streams of one invocation.
type application struct {
	configFlag string
	keyFile    string
	timeout    time.Duration
	isJSON     bool

	// hasStarted reports that the command line was valid and the command's RunE was called.
	hasStarted bool
	// hasTimeoutFlag reports that --timeout was given, and timeout is not the default.
	hasTimeoutFlag bool

	stdin       io.Reader
	stderr      io.Writer
	outputMutex sync.Mutex // guards stdout
	stdout      *bufio.Writer
	// stdoutQueue is the output of stdout.
	stdoutQueue *logQueue
	// isOutputTerminal reports that a person sees each result as it is printed.
	isOutputTerminal bool

	logClient *client.Client // set by openClient
	// unconfirmedWildcard is set by resolveShardsAndRegistry.
	unconfirmedWildcard *unconfirmedWildcard
	// proxyCursors is set for a request of the proxy, and acceptSubscription for one that follows a shard.
	proxyCursors       *proxy.CursorStore
	acceptSubscription func(shard entry.ShardName, isPermitted bool) error
	// sharedViewClient, if set, keeps connections to views across the invocations of one process.
	sharedViewClient *viewservice.Client
}

func newRootCommand(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:   "chainlog",
		Short: "A sharded, tamper-evident commit log with verified in-memory views",
		Long: `A sharded, tamper-evident commit log with verified in-memory views.

NLRTM, NL/RTM and nl/rtm name the same shard; 'nl/*' is every shard of the country.

Exit codes: 0 done, 1 other error, 2 usage or unreadable input, 3 refused,
4 outcome unknown, 5 integrity failure.`,
		Example: `  chainlog demo
  chainlog dev
  echo '{"key":"CSQU3054383","type":"loaded","payload":{}}' | chainlog append nl/rtm
  chainlog get nl/rtm CSQU3054383`,
		Version:       getBuildInfo().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&app.configFlag, "config", "", "configuration `FILE` (default $"+configEnvironmentVariable+", then "+defaultConfigPath+")")
	flags.StringVar(&app.keyFile, "key-file", "", "private key `FILE`, in place of the configuration's")
	flags.DurationVar(&app.timeout, "timeout", defaultTimeout, "longest `DURATION` to wait for one request")
	flags.BoolVar(&app.isJSON, "json", false, "print one JSON object a line on standard output")

	addCommands(root, app)
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		app.wrapCommand(command)
	}
	return root
}

func addCommands(root *cobra.Command, app *application) {
	addCommandGroup(root, "Getting started:",
		newDemoCommand(app), newDevCommand(app), newVersionCommand(app))
	addCommandGroup(root, "Writing and reading the log:",
		newAppendCommand(app), newCompactCommand(app), newEraseCommand(app), newHistoryCommand(app),
		newProxyCommand(app), newReadCommand(app), newSinkCommand(app))
	addCommandGroup(root, "Views:",
		newCheckpointCommand(app), newCheckpointsCommand(app), newDigestCommand(app), newGetCommand(app),
		newHoldingsCommand(app), newRelayCommand(app), newSnapshotsCommand(app), newViewCommand(app))
	addCommandGroup(root, "Keys and authority:",
		newGrantCommand(app), newGrantsCommand(app), newHoldCommand(app), newKeyCommand(app), newLegalHoldCommand(app), newRevokeCommand(app),
		newRotateCommand(app), newAcceptCommand(app), newSignCommand(app), newSubmitCommand(app))
	addCommandGroup(root, "Auditing:",
		newAuditCommand(app), newExportCommand(app), newProveCommand(app), newVerifyCommand(app))
	addCommandGroup(root, "Operating:",
		newBackupCommand(app), newBenchCommand(app), newCertificateCommand(app), newControllerCommand(app), newFsckCommand(app),
		newInitCommand(app), newNetworkCommand(app), newUpgradeCommand(app), newNodeCommand(app), newRecoverCommand(app),
		newRestoreCommand(app), newServeCommand(app), newShardCommand(app), newStatusCommand(app), newStoreCommand(app),
		newWitnessCommand(app))
}

// addCommandGroup adds commands to root, as the section of the help text with title.
func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// wrapCommand makes command and its descendants validate the global flags and record that they
// have started. A command that only groups others fails without a valid subcommand, where cobra
// would print its help and exit with 0.
func (app *application) wrapCommand(command *cobra.Command) {
	for _, child := range command.Commands() {
		app.wrapCommand(child)
	}
	command.Flags().VisitAll(requireDecimalValue)
	command.Flags().VisitAll(requireSingleText)
	run := command.RunE
	if run == nil {
		run = requireSubcommand
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		app.hasStarted = true
		app.hasTimeoutFlag = command.Flags().Changed("timeout")
		if app.timeout <= 0 {
			return newUsageError("--timeout is %s; it must be positive, such as 10s", app.timeout)
		}
		if err := refuseEmptyFlags(command.Flags()); err != nil {
			return err
		}
		keepHeapHeadroom(command.Name())
		return app.checkWildcardCoverage(command, run(command, arguments))
	}
}

// requireFlags makes cobra refuse a command line without the named flags.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func requireSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return newUsageError("unknown command %q; see '%s --help'", arguments[0], command.CommandPath())
	}
	return newUsageError("a subcommand is required; see '%s --help'", command.CommandPath())
}

// hasJSONFlag finds --json in a command line that cobra could not parse.
func hasJSONFlag(arguments []string) bool {
	return slices.Contains(arguments, "--json")
}

// getConfigPath returns the path from --config, else from the environment, else the default.
func (app *application) getConfigPath() string {
	if app.configFlag != "" {
		return app.configFlag
	}
	if path := os.Getenv(configEnvironmentVariable); path != "" {
		return path
	}
	return defaultConfigPath
}

// withTimeout bounds one request by --timeout.
func (app *application) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, app.timeout)
}

// withLongTimeout bounds work that waits for the cluster, such as a compaction: by --timeout if
// it was given, and otherwise by fallback.
func (app *application) withLongTimeout(ctx context.Context, fallback time.Duration) (context.Context, context.CancelFunc) {
	if app.hasTimeoutFlag {
		return app.withTimeout(ctx)
	}
	return context.WithTimeout(ctx, fallback)
}
