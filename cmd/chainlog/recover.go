package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func newRecoverCommand(app *application) *cobra.Command {
	var headPaths, lostNodes []string
	var acceptedPositions map[string]int64
	var isDryRun bool
	command := &cobra.Command{
		Use:   "recover SHARD",
		Short: "Resume a shard whose replicas cannot elect a leader",
		Long: `Resumes a shard from the most recent log on the nodes that answer. Run it only when 'status' names it:
after a reboot with a node gone for good, or when a majority has lost its data. A majority of the
nodes must run, even with empty disks. A shard that has a leader is left alone. 'nl/*' includes
the registry, which resumes before each shard with an accepted loss. Damaged records are repaired from
any intact copy, and later ones come from the object store.

It refuses if it cannot rule out the loss of a receipt, and names the flag that accepts that loss:

  --lost-node          Any node that does not answer may hold the only copy, since another node may have
                       rebooted from an old disk image. Start it if you can.
  --head               The shard was restored, or a majority has lost data. The log must reach every head
                       given. Give the backup's heads, and all newer ones that consumers have saved.
  --accept-loss-after  The same, if you have no head. The refusal names the position.

The log may end in entries that are not known to be committed. They are kept, but a lost node may have held
others at their positions. The refusal and the plan name the position through which every receipt is kept.

A lost revocation makes its key valid again, so the command first names the grants to review.
A head that the shard does not reach, or whose shard is gone, makes it exit with 5.`,
		Example: "  chainlog recover 'nl/*'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			heads, err := loadKnownHeads(headPaths)
			if err != nil {
				return err
			}
			config, err := app.loadConfig()
			if err != nil {
				return err
			}
			getOptions := func(shard entry.ShardName) operator.RecoveryOptions {
				options := operator.RecoveryOptions{KnownHeads: heads[shard], LostNodes: lostNodes, SeedAddresses: config.Countries[shard.GetCountry()].Seeds}
				if position, isAccepted := acceptedPositions[string(shard)]; isAccepted && position >= 0 {
					options.AcceptLossAfter = new(uint64(position))
				}
				return options
			}
			// Flags for other shards cannot be checked without the registry.
			hasOtherShardFlags := hasOtherKey(heads, entry.ShardName(arguments[0])) || hasOtherKey(acceptedPositions, arguments[0])
			if isRecovered, err := app.recoverUnreadableRegistry(command.Context(), arguments[0], getOptions, !isDryRun && !hasOtherShardFlags); isRecovered || err != nil {
				return err
			}
			if err := app.checkHeadOrigins(command.Context(), arguments[0], heads, true); err != nil {
				return err
			}
			shards, err := app.resolveShardsAndRegistry(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			for shard, position := range acceptedPositions {
				if position < 0 || !slices.Contains(shards, entry.ShardName(shard)) {
					return newUsageError("--accept-loss-after %s=%d must name a shard of %s and a position of at least 0", shard, position, arguments[0])
				}
			}
			return app.runOperation(command.Context(), shards[0].GetCountry(), nil, func(ctx context.Context, countryOperator *operator.Operator, _ []string) error {
				failures := app.recoverShards(ctx, countryOperator, shards, getOptions, isDryRun)
				// The nodes do this too, but later, and only with a split that is still valid.
				if index := slices.Index(shards, entry.ShardName(countryOperator.Country)); index >= 0 && failures[index] == nil && !isDryRun {
					failures = append(failures, countryOperator.RepeatLostSplits(ctx))
				}
				return joinRecoveryFailures(failures)
			})
		},
	}
	command.Flags().StringArrayVar(&headPaths, "head", nil, "a signed head, or a directory of them, at `PATH`; may be repeated")
	command.Flags().StringSliceVar(&lostNodes, "lost-node", nil, "accept the loss of the entries that only `NODE` holds; may be repeated")
	command.Flags().StringToInt64Var(&acceptedPositions, "accept-loss-after", nil, "resume with the log that ends at `SHARD=POSITION`, and accept the loss of the receipts that it lacks; may be repeated")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "print the plan and the grants to review, and change nothing")
	return command
}

// joinRecoveryFailures puts the failures that only follow from the registry's last, since the first decides the exit code.
func joinRecoveryFailures(failures []error) error {
	var causes, consequences []error
	for _, failure := range failures {
		if failure != nil && strings.Contains(failure.Error(), recovery.StaleRegistryReason) {
			consequences = append(consequences, failure)
		} else {
			causes = append(causes, failure)
		}
	}
	return errors.Join(append(causes, consequences...)...)
}

// recoverShards returns the failure of each of shards. If they include the registry, a data shard with an accepted loss
// follows it, since its recovery may find later moves.
func (app *application) recoverShards(ctx context.Context, countryOperator *operator.Operator, shards []entry.ShardName, getOptions func(entry.ShardName) operator.RecoveryOptions, isDryRun bool) []error {
	registryName := entry.GetRegistryName(countryOperator.Country)
	// movedShards is set by the dry run of the registry.
	var movedShards []string
	// runRecovery reports whether the shard runs, or would after the dry run's plan.
	runRecovery := func(shard entry.ShardName, options operator.RecoveryOptions, followsRegistry bool) (bool, error) {
		if !isDryRun {
			err := app.recoverShard(ctx, countryOperator, shard, options)
			return err == nil, err
		}
		if followsRegistry && slices.Contains(movedShards, string(shard)) {
			return false, entry.Errorf(entry.CodeNotReady, "shard %[1]s has no plan yet, since the plan of %[2]s moves it to other nodes; recover %[2]s first", shard, registryName)
		}
		preview, err := countryOperator.PlanRecovery(ctx, shard, options)
		if err != nil {
			return false, err
		}
		if shard == registryName {
			movedShards = preview.MovedShards
		}
		if followsRegistry && strings.Contains(preview.Refusal, recovery.StaleRegistryReason) {
			preview.Refusal = ""
		}
		app.printRecoveryPlan(shard, preview)
		return preview.Refusal == "", nil
	}
	registryOptions := getOptions(registryName)
	recoverRegistry := sync.OnceValues(func() (bool, error) { return runRecovery(registryName, registryOptions, false) })
	return client.MapShards(shards, func(shard entry.ShardName) (err error) {
		options, followsRegistry := getOptions(shard), false
		switch {
		case shard == registryName:
			_, err = recoverRegistry()
			return err
		case !slices.Contains(shards, registryName):
			state, err := countryOperator.Client.GetCachedRegistry(ctx, countryOperator.Country)
			if err != nil {
				return err
			}
			options.IsRegistryRefused = slices.ContainsFunc(registryOptions.KnownHeads, func(head proof.Head) bool { return head.Size > state.GetPosition() })
		case len(options.KnownHeads) > 0 || len(options.LostNodes) > 0 || options.AcceptLossAfter != nil || registryOptions.AcceptLossAfter != nil:
			followsRegistry, _ = recoverRegistry()
			if options.IsRegistryRefused = !followsRegistry; followsRegistry && !isDryRun {
				// The nodes copy the recovered registry with its first head. A node that lacks it refuses by itself.
				_, _ = countryOperator.Client.GetConfirmedRegistry(ctx, countryOperator.Country)
			}
		}
		_, err = runRecovery(shard, options, followsRegistry)
		return err
	})
}

func (app *application) printRecoveryPlan(shard entry.ShardName, preview operator.RecoveryPreview) {
	result := map[string]any{"shard": shard, "recovered": false, "grants_to_review": app.reviewGrants(shard, preview.Review)}
	if preview.NodeName == "" {
		app.printResult(result, "%s has a leader and was left alone", shard)
		return
	}
	result["node"], result["plan"] = preview.NodeName, preview.Plan
	text := formatRecoveryPlan(&preview.Plan)
	if preview.Refusal != "" {
		result["refusal"], text = preview.Refusal, fmt.Sprintf("%s\nWith these flags, recover refuses: %s", text, preview.Refusal)
	}
	app.printResult(result, "%s would continue from the log on %s%s", shard, preview.NodeName, text)
}

// formatRecoveryPlan returns "" for the nil plan of a node that reports none.
func formatRecoveryPlan(plan *operator.RecoveryPlan) string {
	if plan == nil {
		return ""
	}
	return strings.Join(append([]string{fmt.Sprintf(" at position %d", plan.Position)}, plan.Steps...), "\n  ")
}

func (app *application) recoverShard(ctx context.Context, countryOperator *operator.Operator, shard entry.ShardName, options operator.RecoveryOptions) error {
	review, err := countryOperator.ReviewGrants(ctx, shard)
	if err != nil {
		return err
	}
	grants := app.reviewGrants(shard, review)
	var plan *operator.RecoveryPlan
	options.OnApplied = func(applied operator.RecoveryPlan) { plan = &applied }
	nodeName, err := countryOperator.RecoverShard(ctx, shard, options)
	if nodeName != "" {
		grants = app.reviewResumedGrants(ctx, countryOperator, shard, nodeName, plan, grants)
	}
	if err == nil {
		err = countryOperator.CheckKnownHeads(ctx, shard, options.KnownHeads)
	}
	switch {
	case err != nil:
	case nodeName == "":
		app.printResult(map[string]any{"shard": shard, "recovered": false}, "%s has a leader and was left alone", shard)
	default:
		app.printResult(map[string]any{"shard": shard, "recovered": true, "node": nodeName, "plan": plan, "grants_to_review": grants},
			"%s continues from the log on %s%s", shard, nodeName, formatRecoveryPlan(plan))
	}
	return err
}

func hasOtherKey[K comparable, V any](values map[K]V, key K) bool {
	_, hasKey := values[key]
	return len(values) > 1 || len(values) == 1 && !hasKey
}

// recoverUnreadableRegistry resumes a registry that no seed serves, if mayResume is set, pattern is its name and its loss
// is accepted. It returns false and nil if the registry of pattern's country is readable, or pattern is invalid.
func (app *application) recoverUnreadableRegistry(ctx context.Context, pattern string, getOptions func(entry.ShardName) operator.RecoveryOptions, mayResume bool) (isRecovered bool, _ error) {
	country, isWildcard := parseWildcard(pattern)
	if shard, err := entry.ParseShardName(pattern); err == nil {
		country = shard.GetCountry()
	} else if !isWildcard {
		return false, nil
	}
	logClient, err := app.openClient()
	if err != nil {
		return false, err
	}
	name, countryOperator := entry.GetRegistryName(country), &operator.Operator{Client: logClient, Country: country}
	options := getOptions(name)
	if mayResume && pattern == string(name) && options.AcceptLossAfter != nil && operator.SeedsLackRegistry(ctx, options.SeedAddresses) {
		nodeName, err := countryOperator.RecoverRegistryOnSeeds(ctx, options)
		if err == nil {
			app.printResult(map[string]any{"shard": name, "recovered": true, "node": nodeName}, "%s continues from the log on %s; repeat its lost changes", name, nodeName)
		}
		return err == nil, err
	}
	if _, err = logClient.GetCachedRegistry(ctx, country); err != nil && operator.SeedsLackRegistry(ctx, options.SeedAddresses) {
		return false, entry.Errorf(entry.CodeNotReady, "no seed that answers has a signed head of %[1]s; start a node that has one or restore a backup, "+
			"or accept the loss of all its changes with 'chainlog recover %[1]s --accept-loss-after %[1]s=0 --key-file NODE_KEY_FILE', without flags for other shards", name)
	}
	return false, err
}
