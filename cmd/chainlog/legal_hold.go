package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/tools/legalhold"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

// legalHoldRun is one run of a legal-hold command.
type legalHoldRun struct {
	app      *application
	pattern  string
	caseName string
	country  *legalhold.Country
	// isNamedOnly places a hold without contents and containers.
	isNamedOnly bool
}

// legalHoldResult is the output of `legal-hold place`, `confirm` and `release`.
type legalHoldResult struct {
	Cases    []string         `json:"cases"`
	Keys     []string         `json:"keys,omitempty"`
	Receipts []client.Receipt `json:"receipts"`
}

func newLegalHoldCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "legal-hold", Short: "Protect a case's keys from erasure"}
	command.AddCommand(newLegalHoldPlaceCommand(app), newLegalHoldListCommand(app), newLegalHoldReleaseCommand(app), newLegalHoldConfirmCommand(app))
	return command
}

func newLegalHoldPlaceCommand(app *application) *cobra.Command {
	var isNamedOnly bool
	command := newLegalHoldRunner(app, true, func(run *legalHoldRun, ctx context.Context, keys []string) error {
		run.isNamedOnly = isNamedOnly
		return run.placeHold(ctx, keys)
	})
	command.Flags().BoolVar(&isNamedOnly, "named-only", false, "hold no contents or containers, as for a key that has had too many")
	command.Use, command.Short, command.Args = "place COUNTRY KEY... --case CASE", "Refuse every erasure of some keys, their contents and their containers", cobra.MinimumNArgs(2)
	command.Long = `Adds the keys to the case's hold in every shard of the country, with all that has ever been packed into them
and all that they have been packed into. It covers their later events too. Run it again for later packings.
The case stays in the log for good, so put no personal data in it. The key needs read and legal-hold.`
	command.Example = "  chainlog legal-hold place nl MSKU9070323 --case 2027-0142"
	return command
}

func newLegalHoldListCommand(app *application) *cobra.Command {
	command := newLegalHoldRunner(app, false, (*legalHoldRun).listHolds)
	command.Use, command.Short = "list COUNTRY [--case CASE]", "Print the open cases, or the keys of one"
	command.Example = "  chainlog legal-hold list nl --case 2027-0142"
	return command
}

func newLegalHoldReleaseCommand(app *application) *cobra.Command {
	command := newLegalHoldRunner(app, true, (*legalHoldRun).releaseHold)
	command.Use, command.Short = "release COUNTRY --case CASE", "End a case's hold in every shard"
	command.Example = "  chainlog legal-hold release nl --case 2027-0142"
	return command
}

func newLegalHoldConfirmCommand(app *application) *cobra.Command {
	command := newLegalHoldRunner(app, false, func(run *legalHoldRun, ctx context.Context, _ []string) error {
		result, err := run.confirmHolds(ctx, run.country.Shards)
		if err == nil {
			run.printResult(result, fmt.Sprintf("every shard has the legal holds of %d cases", len(result.Cases)))
		}
		return err
	})
	command.Use, command.Short = "confirm COUNTRY [--case CASE]", "Let a recovered or new shard erase again"
	command.Long = `A shard with legal holds erases nothing after a recovery, which may have lost later ones, and neither does a
new port. First compare 'legal-hold list' with your own records, and place what is missing. This command then
gives each shard the keys that any other holds, and marks its holds complete.`
	command.Example = "  chainlog legal-hold confirm nl"
	return command
}

func newLegalHoldRunner(app *application, needsCase bool, execute func(run *legalHoldRun, ctx context.Context, keys []string) error) *cobra.Command {
	run := &legalHoldRun{app: app}
	command := &cobra.Command{
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if name := run.caseName; (needsCase || command.Flags().Changed("case")) && (name == "" || len(name) > entry.MaxTextBytes || !utf8.ValidString(name) || name != strings.TrimSpace(name)) {
				return newUsageError("--case is %.80q; expected 1 to %d bytes of UTF-8, without surrounding space", name, entry.MaxTextBytes)
			}
			country, isWildcard := parseWildcard(arguments[0])
			if shard, err := entry.ParseShardName(arguments[0]); !isWildcard && (err != nil || string(shard) != shard.GetCountry()) {
				return newUsageError("COUNTRY is %.80q; a legal hold covers every shard of a country, so give its code, such as nl", arguments[0])
			} else if !isWildcard {
				country = shard.GetCountry()
			}
			if err := run.readCountry(command.Context(), country); err != nil {
				return err
			}
			return execute(run, command.Context(), arguments[1:])
		},
	}
	command.Flags().StringVar(&run.caseName, "case", "", "the hold's `CASE`, such as a file number")
	return command
}

func (r *legalHoldRun) readCountry(ctx context.Context, country string) error {
	logClient, err := r.app.openClient()
	if err == nil {
		err = requireFeatureLevel(ctx, logClient, country, entry.KindLegalHold.GetFeatureLevel(), "a legal hold")
	}
	if err == nil {
		r.pattern = country + "/*"
		r.country, err = legalhold.ReadCountry(ctx, logClient, country)
	}
	return err
}

// selectCases returns all open cases, or that of --case.
func (r *legalHoldRun) selectCases() ([]legalhold.Summary, error) {
	cases := slices.DeleteFunc(r.country.ListCases(), func(summary legalhold.Summary) bool { return r.caseName != "" && summary.Case != r.caseName })
	if r.caseName != "" && len(cases) == 0 {
		return nil, entry.Errorf(entry.CodeNotFound, "case %q has no open legal hold in %s; 'chainlog legal-hold list' prints the cases", r.caseName, r.pattern)
	}
	return cases, nil
}

func (r *legalHoldRun) placeHold(ctx context.Context, namedKeys []string) error {
	for _, key := range namedKeys {
		if key == "" || len(key) > entry.MaxKeyBytes {
			return newUsageError("KEY has %d bytes; expected 1 to %d", len(key), entry.MaxKeyBytes)
		} else if err := epcis.CheckQueryKey(key); err != nil {
			return err
		}
	}
	resolveKeys := r.country.ResolveKeys
	if r.isNamedOnly {
		resolveKeys = r.country.ResolveNamedKeys
	}
	addedKeys, err := resolveKeys(ctx, r.caseName, namedKeys)
	if err != nil {
		return err
	}
	held, err := r.country.FindKeys(ctx, r.caseName, addedKeys)
	if err != nil {
		return err
	}
	result, err := r.appendHolds(ctx, r.country.Shards, []legalhold.HeldKeys{held})
	if err == nil {
		result.Keys = held.Keys
		r.printResult(result, describeHeldKeys(held))
	}
	return err
}

func describeHeldKeys(held legalhold.HeldKeys) string {
	lines := []string{fmt.Sprintf("case %q holds %d keys:", held.Case, len(held.Keys))}
	for _, key := range held.Keys {
		lines = append(lines, quoteUnprintable(key))
	}
	return strings.Join(lines, "\n  ")
}

// confirmHolds completes the selected cases in shards.
func (r *legalHoldRun) confirmHolds(ctx context.Context, shards []entry.ShardName) (legalHoldResult, error) {
	cases, err := r.selectCases()
	holds := make([]legalhold.HeldKeys, len(cases))
	for index := 0; index < len(cases) && err == nil; index++ {
		holds[index], err = r.country.FindKeys(ctx, cases[index].Case, nil)
	}
	if err != nil {
		return legalHoldResult{}, err
	}
	return r.appendHolds(ctx, shards, holds)
}

// appendHolds fails unless each of shards then has all of holds, complete.
func (r *legalHoldRun) appendHolds(ctx context.Context, shards []entry.ShardName, holds []legalhold.HeldKeys) (result legalHoldResult, err error) {
	result.Cases = []string{}
	for _, held := range holds {
		if err := r.country.CheckCapacity(held); err != nil {
			return result, err
		}
		result.Cases = append(result.Cases, held.Case)
	}
	result.Receipts, err = r.appendEntries(ctx, shards, func(shard entry.ShardName) (entries []entry.Entry) {
		for _, held := range holds {
			entries = append(entries, r.country.PlanHold(shard, held)...)
		}
		return entries
	})
	if index := slices.IndexFunc(holds, func(held legalhold.HeldKeys) bool { return held.UnknownCount > 0 }); err == nil && index >= 0 {
		err = entry.Errorf(entry.CodeUnsafeChange, "case %q has %d keys that no held event names, as after a recovery, so the shards that may lack them erase nothing; "+
			"name the case's keys again with 'chainlog legal-hold place'", holds[index].Case, holds[index].UnknownCount)
	}
	return result, err
}

// appendEntries fails unless every entry is saved, and the country has gained no shard. A shard gets no entry after
// a failed one, since that could mark a hold complete without the failed one's keys.
func (r *legalHoldRun) appendEntries(ctx context.Context, shards []entry.ShardName, planEntries func(entry.ShardName) []entry.Entry) ([]client.Receipt, error) {
	resultsByShard := client.MapShards(shards, func(shard entry.ShardName) (results []client.Result) {
		for _, planned := range planEntries(shard) {
			if results = append(results, r.app.logClient.AppendEntries(ctx, shard, planned)...); results[len(results)-1].Err != nil {
				break
			}
		}
		return results
	})
	receipts := []client.Receipt{}
	for index, results := range resultsByShard {
		for _, result := range results {
			if receipts = append(receipts, result.Receipt); result.Err == nil {
				continue
			}
			failure := describeError(result.Err)
			if result.Outcome == client.Unknown {
				failure.Code = entry.CodeOutcomeUnknown
			}
			return nil, entry.Errorf(failure.Code, "in %s: %s. Other shards may have the change; once the cause is fixed, run the command again", shards[index], failure.Message)
		}
	}
	return receipts, r.app.checkNoShardWasCreated(ctx, r.pattern, r.country.Shards)
}

func (r *legalHoldRun) printResult(result legalHoldResult, text string) {
	for _, receipt := range result.Receipts {
		text += "\n" + newResultLine(receipt.Shard, client.Result{Outcome: client.Saved, Receipt: receipt}).String()
	}
	r.app.printResult(result, "%s", text)
}

func (r *legalHoldRun) releaseHold(ctx context.Context, _ []string) error {
	if _, err := r.selectCases(); err != nil {
		return err
	}
	receipts, err := r.appendEntries(ctx, r.country.Shards, func(shard entry.ShardName) []entry.Entry { return r.country.PlanRelease(shard, r.caseName) })
	if err == nil {
		r.printResult(legalHoldResult{Cases: []string{r.caseName}, Receipts: receipts}, fmt.Sprintf("case %q is released", r.caseName))
	}
	return err
}

func (r *legalHoldRun) listHolds(ctx context.Context, _ []string) error {
	cases, err := r.selectCases()
	if err == nil && len(cases) == 0 {
		r.app.printText("%s has no legal hold", r.pattern)
	}
	for _, summary := range cases {
		var held legalhold.HeldKeys
		text := fmt.Sprintf("case %q holds %d keys", summary.Case, summary.KeyCount)
		if r.caseName != "" {
			if held, err = r.country.FindKeys(ctx, summary.Case, nil); err != nil {
				return err
			}
			if text = describeHeldKeys(held); held.UnknownCount > 0 {
				text += fmt.Sprintf("\n  and %d that no held event names", held.UnknownCount)
			}
		}
		if len(summary.UnconfirmedShards) > 0 {
			text += fmt.Sprintf("\n  it is missing or incomplete in %v; see 'chainlog legal-hold confirm --help'", summary.UnconfirmedShards)
		}
		r.app.printResult(struct {
			legalhold.Summary
			Keys []string `json:"keys,omitempty"`
		}{summary, held.Keys}, "%s", text)
	}
	return err
}

// addLegalHoldsToShard gives a new shard the holds of its country, if a node reports any to the client's key.
func addLegalHoldsToShard(ctx context.Context, app *application, shard entry.ShardName) error {
	hasHolds, err := operator.HasLegalHolds(ctx, app.logClient, shard.GetCountry())
	if err != nil || !hasHolds {
		return err
	}
	run := &legalHoldRun{app: app}
	if err = run.readCountry(ctx, shard.GetCountry()); err == nil {
		_, err = run.confirmHolds(ctx, []entry.ShardName{shard})
	}
	if err != nil {
		return fmt.Errorf("%s is open, but lacks the country's legal holds: %w; run 'chainlog legal-hold confirm %s' with a key that has read and legal-hold", shard, err, shard.GetCountry())
	}
	return nil
}
