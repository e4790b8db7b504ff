package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

func newControllerCommand(app *application) *cobra.Command {
	var deadAfter time.Duration
	command := &cobra.Command{
		Use:   "controller COUNTRY",
		Short: "Replace the replicas of dead nodes on spare nodes, until interrupted",
		Long: `Watches a country, and moves each replica of a dead node to the least loaded node that its failure domains
allow. It moves one replica at a time, and only while the shard has a leader. A node is dead once neither
this command nor any replica has heard it for --dead-after. The key needs 'configure' in the registry.

It never removes a node. Run 'chainlog node remove' for one that is gone for good.`,
		Example: "  chainlog controller nl --dead-after 10m",
		Args:    cobra.ExactArgs(1),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if deadAfter < time.Second {
			return newUsageError("--dead-after is %s; the minimum is 1s", deadAfter)
		}
		// The operation's own context ends at --timeout, which here bounds only single requests.
		return app.newCountryRunner(func(_ context.Context, countryOperator *operator.Operator, _ []string) error {
			var lastMessage string
			controller := operator.Controller{Operator: countryOperator, DeadAfter: deadAfter, OnError: func(err error) {
				if err.Error() != lastMessage {
					lastMessage = err.Error()
					app.printNotice("cannot replace a replica yet: %v", err)
				}
			}}
			return controller.Run(command.Context(), app.printReady)
		})(command, arguments)
	}
	command.Flags().DurationVar(&deadAfter, "dead-after", 5*time.Minute, "`DURATION` for which a node must be unreachable")
	return command
}
