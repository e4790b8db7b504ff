package main

import (
	"encoding/base64"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

type holdingsResult struct {
	answerPositions
	Keys []string `json:"keys"`
	// KeysBase64 is set if JSON or --after cannot carry one of Keys.
	KeysBase64 [][]byte `json:"keys_base64,omitempty"`
	Truncated  bool     `json:"truncated"`
}

// needsBase64 reports whether key has NUL, bytes that are not UTF-8, or the U+FFFD that stands for them.
func needsBase64(key string) bool {
	return strings.ContainsRune(key, utf8.RuneError) || strings.ContainsRune(key, 0)
}

func newHoldingsResult(reader *custody.Reader, holdings custody.Holdings) holdingsResult {
	return holdingsResult{newAnswerPositions(reader), append([]string{}, holdings.Keys...), listRawKeys(holdings.Keys), holdings.IsTruncated}
}

// listRawKeys returns all of keys if one needs base64, and otherwise nil.
func listRawKeys(keys []string) (rawKeys [][]byte) {
	if slices.ContainsFunc(keys, needsBase64) {
		for _, key := range keys {
			rawKeys = append(rawKeys, []byte(key))
		}
	}
	return rawKeys
}

func checkParty(party string) error {
	if party == "" || !utf8.ValidString(party) {
		return newUsageError("PARTY is %q; it must be non-empty UTF-8", party)
	}
	return nil
}

func newHoldingsCommand(app *application) *cobra.Command {
	var limit uint32
	var afterKey, afterBase64 string
	command := &cobra.Command{
		Use:     "holdings SHARDS PARTY",
		Short:   "List the shipments that a party holds, from the custody view",
		Long:    "Lists the keys whose holder is PARTY in ascending order, with the contents of its containers." + shardsHelp + viewQueryHelp,
		Example: "  chainlog holdings 'nl/*' urn:epc:id:pgln:4000001.00000",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			party := arguments[1]
			if err := checkParty(party); err != nil {
				return err
			}
			after, err := parseAfterKey(afterKey, afterBase64)
			if err != nil {
				return err
			}
			reader, err := app.newShipmentReader(command, arguments[0])
			if err != nil {
				return err
			}
			holdings, err := reader.ListHoldings(command.Context(), party, after, int(limit))
			err = app.retryAsOwn(err, func() (err error) {
				holdings, err = reader.Source.(viewservice.Source).ListOwnHoldings(command.Context(), reader.Queries, party, after, int(limit))
				return err
			})
			if err != nil {
				return err
			}
			result, keys := newHoldingsResult(reader, holdings), holdings.Keys
			app.printResult(result, "%s at %s: %d listed", quoteUnprintable(party), result.text, len(keys))
			for _, key := range keys {
				app.printText("  %s", quoteUnprintable(key))
			}
			if holdings.IsTruncated {
				flag, lastKey := "after", keys[len(keys)-1]
				if needsBase64(lastKey) {
					flag, lastKey = "after-base64", base64.StdEncoding.EncodeToString([]byte(lastKey))
				}
				app.printNotice("the party holds more than these %d keys; continue with --%s %q", len(keys), flag, lastKey)
			}
			return nil
		},
	}
	addViewQueryFlags(command)
	command.Flags().Uint32Var(&limit, "limit", 0, "list at most `COUNT` keys (default: all)")
	command.Flags().StringVar(&afterKey, "after", "", "list only the keys after `KEY`")
	command.Flags().StringVar(&afterBase64, "after-base64", "", "like --after, for a `KEY` from keys_base64")
	return command
}

// parseAfterKey returns the key that precedes a page, given as text or in base64.
func parseAfterKey(text, encoded string) (string, error) {
	key, err := base64.StdEncoding.DecodeString(encoded)
	switch {
	case err != nil:
		return "", newUsageError("--after-base64 is %q: %v", encoded, err)
	case text != "" && encoded != "":
		return "", newUsageError("--after and --after-base64 exclude each other")
	case strings.Contains(text, "\uFFFD"):
		return "", newUsageError("--after is %q, whose U+FFFD may stand for other bytes: pass the last of keys_base64 as --after-base64", text)
	}
	return text + string(key), nil
}
