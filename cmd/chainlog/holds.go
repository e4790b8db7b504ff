package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
)

type holdsResult struct {
	answerPositions
	Holds []listedHold `json:"holds"`
}

// listedHold is a custody.OpenHold.
type listedHold struct {
	openHold
	// KeyBase64 is set if JSON cannot carry the key.
	KeyBase64     []byte `json:"key_base64,omitempty"`
	MayBeReleased bool   `json:"may_be_released,omitempty"`
}

func newHoldsCommand(app *application) *cobra.Command {
	var ageText string
	command := &cobra.Command{
		Use:     "holds SHARDS",
		Short:   "List the open customs holds, oldest first, from the custody view",
		Long:    "Lists each open customs hold once, under the key that it was placed on. A container's hold also applies to its contents." + shardsHelp + viewQueryHelp,
		Example: "  chainlog holds 'nl/*' --older-than 48h",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var openedBefore time.Time
			if command.Flags().Changed("older-than") {
				age, err := entry.ParseRetentionPeriod(ageText)
				if err != nil || age == 0 {
					return newUsageError("--older-than is %.40q; expected a positive integer with the unit s, m, h, d or y, such as 48h", ageText)
				}
				openedBefore = time.UnixMicro(time.Now().UnixMicro() - age.GetMicroseconds())
			}
			reader, err := app.newShipmentReader(command, arguments[0])
			if err != nil {
				return err
			}
			holds, err := reader.ListHolds(command.Context(), openedBefore)
			if err != nil {
				return err
			}
			result, table := holdsResult{newAnswerPositions(reader), []listedHold{}}, [][]string{}
			for _, hold := range holds {
				listed := listedHold{openHold: openHold(hold.Hold), MayBeReleased: hold.MayBeReleased}
				if needsBase64(hold.Key) {
					listed.KeyBase64 = []byte(hold.Key)
				}
				key := quoteUnprintable(cmp.Or(hold.Key, "(erased key)"))
				if hold.MayBeReleased {
					key = "(erased key, may be released)"
				}
				result.Holds, table = append(result.Holds, listed), append(table, []string{"  " + hold.Time.Format(time.RFC3339), key, quoteUnprintable(cmp.Or(hold.Name, "(no name)")),
					fmt.Sprintf("at position %d of %s, by %s", hold.Position, hold.Shard, appendAuthority(nil, hold.Grant, hold.Subject, hold.Issuers))})
			}
			app.printResult(result, "open holds at %s: %d", result.text, len(holds))
			app.printTable(table)
			return nil
		},
	}
	addViewQueryFlags(command)
	command.Flags().StringVar(&ageText, "older-than", "", "list only holds that have been open for `DURATION`, such as 48h or 7d")
	return command
}
