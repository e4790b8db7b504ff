package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxEvidenceBytes limits a file that is read whole: a proof, fork evidence or a kept head.
const maxEvidenceBytes = 256 << 20

type verifyFlags struct {
	trust       trustFlags
	receiptPath string
	keys        []string
	isPortOnly  bool

	allowsUnprovedSigner bool
}

func newVerifyCommand(app *application) *cobra.Command {
	var flags verifyFlags
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a proof, fork evidence or saved receipts",
		Long: `Checks a file from 'chainlog prove', or fork evidence from a consumer, with no network. It prints the
entry and its chain of authority.

FILE may also hold receipts: the output of 'chainlog append --json'. They are checked against the
cluster's signed heads. To check one offline, pass it as --receipt with the proof of its position.`,
		Example: `  chainlog verify proof.json --trust trust.json
  chainlog verify proof.json --trust trust.json --receipt receipts.jsonl
  chainlog verify receipts.jsonl`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.verifyFile(command.Context(), arguments[0], flags)
		},
	}
	command.Flags().StringVar(&flags.trust.path, "trust", "", "trust `FILE` (default: the configuration's)")
	command.Flags().StringVar(&flags.receiptPath, "receipt", "", "also check that the proof matches a receipt in this `FILE`")
	command.Flags().StringArrayVar(&flags.keys, "key", nil, "also check that FILE is the history of this event `KEY`; repeat it for each spelling that 'prove --omit-content' has named")
	command.Flags().BoolVar(&flags.isPortOnly, "port-only", false, "accept a port's history that lacks the earlier events in its country's shard")
	command.Flags().BoolVar(&flags.allowsUnprovedSigner, "allow-unproved-signer", false, "accept an earlier release's proof of a 'revoke --public-key', which lacks its signer's authority")
	flags.trust.addWitnessFlags(command.Flags())
	return command
}

func readEvidenceFile(path string) ([]byte, error) {
	data, err := fileutil.ReadFile(path, maxEvidenceBytes)
	return data, asUsageError(err)
}

func (app *application) verifyFile(ctx context.Context, path string, flags verifyFlags) error {
	data, err := readEvidenceFile(path)
	if err != nil {
		return err
	}
	var first struct {
		Format    string          `json:"format"`
		Outcome   string          `json:"outcome"`
		ChainHash json.RawMessage `json:"chain_hash"`
	}
	_ = json.NewDecoder(bytes.NewReader(data)).Decode(&first) // verifyProof reports a file that is not JSON.
	isReceipts := first.Format == "" && (first.Outcome != "" || first.ChainHash != nil)
	if flags.receiptPath != "" && (isReceipts || first.Format == verifier.FormatFork || first.Format == verifier.FormatHistory) {
		return newUsageError("--receipt goes with the proof of an entry, and %s is not one", path)
	}
	if (len(flags.keys) != 0 || flags.isPortOnly) && first.Format != verifier.FormatHistory {
		return newUsageError("--key or --port-only goes with a file from 'chainlog prove --key', and %s is not one", path)
	}
	if isReceipts {
		return app.verifyReceipts(ctx, path, data, flags.trust)
	}
	trust, err := app.loadTrust(flags.trust)
	if err != nil {
		return err
	}
	switch first.Format {
	case verifier.FormatFork:
		return app.verifyFork(data, trust)
	case verifier.FormatHistory:
		trust.AllowPortOnly = flags.isPortOnly
		return app.verifyHistory(data, trust, flags.keys)
	case verifier.FormatReceipt:
		return app.verifyReceiptFile(data, trust, flags.receiptPath)
	}
	trust.AllowUnprovedSigner = flags.allowsUnprovedSigner
	return app.verifyProof(data, trust, flags.receiptPath)
}

// evidenceFile is a pointer to one of the file types of package verifier.
type evidenceFile[Result any] interface {
	Verify(verifier.Trust) (Result, error)
}

func decodeAndVerify[Result any](data []byte, file evidenceFile[Result], trust verifier.Trust) (result Result, _ error) {
	if err := verifier.DecodeFile(data, file); err != nil {
		return result, err
	}
	return file.Verify(trust)
}

func (app *application) verifyFork(data []byte, trust verifier.Trust) error {
	var file verifier.ForkFile
	nodes, err := decodeAndVerify(data, &file, trust)
	if err != nil {
		return err
	}
	app.printResult(map[string]any{"valid": true, "fork": true, "shard": file.Shard, "position": file.First.Size, "nodes": append([]string{}, nodes...)},
		"The evidence is valid: majorities of %s signed two histories that differ at or before position %d.\nCurrent nodes that signed both: %v",
		file.Shard, file.First.Size, nodes)
	return nil
}

func (app *application) verifyProof(data []byte, trust verifier.Trust, receiptPath string) error {
	var file verifier.ProofFile
	result, err := decodeAndVerify(data, &file, trust)
	if err != nil {
		return err
	}
	if receiptPath != "" {
		if err := matchReceipt(receiptPath, client.Receipt{Shard: file.Shard, Position: result.Position, ChainHash: result.ChainHash}); err != nil {
			return err
		}
	}
	if app.isJSON {
		output := formatProvedEntry(&result.ProvedEntry)
		tombstones := []map[string]any{}
		for i := range result.Tombstones {
			tombstones = append(tombstones, formatProvedEntry(&result.Tombstones[i]))
		}
		output["valid"], output["head_size"] = true, file.Head.Size
		output["tombstones"], output["witnesses"] = tombstones, append([]string{}, result.Witnesses...)
		app.printJSON(output)
		return nil
	}
	app.printText("The proof is valid: a majority of the replicas of %s signed a head of size %d that contains this entry.", file.Shard, file.Head.Size)
	if len(result.Witnesses) > 0 {
		app.printText("Cosigned by: %s", strings.Join(result.Witnesses, ", "))
	}
	if receiptPath != "" {
		app.printText("It matches the receipt in %s.", receiptPath)
	}
	app.printProvedEntry(&result.ProvedEntry)
	for i := range result.Tombstones {
		app.printProvedEntry(&result.Tombstones[i])
	}
	return nil
}

// isOmitted reports whether the prover left out the body of a proved entry's event.
func isOmitted(proved *verifier.ProvedEntry, event *entry.Event) bool {
	return event.ErasedBy == proved.Position
}

func formatProvedEvent(proved *verifier.ProvedEntry, index int) any {
	event := &proved.Entry.Events[index]
	if isOmitted(proved, event) {
		return map[string]any{"type": event.Type, "key_hash": event.KeyHash, "omitted": true}
	}
	return json.RawMessage(append(appendEventMembers([]byte{'{'}, event), '}'))
}

func describeProvedEvent(proved *verifier.ProvedEntry, index int) string {
	event := &proved.Entry.Events[index]
	content := quoteUnprintable(string(event.Key)) + " " + quoteUnprintable(string(event.Payload))
	if isOmitted(proved, event) {
		content = "(content omitted from this proof)"
	} else if event.IsStub() {
		content = fmt.Sprintf("(erased by the tombstone at position %d)", event.ErasedBy)
	}
	return quoteUnprintable(event.Type) + " " + content
}

func formatProvedEntry(proved *verifier.ProvedEntry) map[string]any {
	events := []any{}
	for i := range proved.Entry.Events {
		events = append(events, formatProvedEvent(proved, i))
	}
	output := map[string]any{
		"shard": proved.Shard, "position": proved.Position, "chain_hash": proved.ChainHash, "kind": proved.Entry.Kind, "grant": proved.Entry.Grant,
		"timestamp": string(appendTimestamp(nil, proved.Timestamp)), "events": events,
		"authority": append([]entry.GrantState{}, proved.Authority...),
	}
	if details := getEntryDetails(proved.Entry); details != nil {
		output["details"] = details
	}
	return output
}

func (app *application) printProvedEntry(proved *verifier.ProvedEntry) {
	app.printText("\nPosition %d: %s\n  Time        %s\n  Chain hash  %s",
		proved.Position, describeEntry(proved.Entry), entry.FormatTimestamp(proved.Timestamp), proved.ChainHash)
	for i := range proved.Entry.Events {
		app.printText("  Event %-5d %s", i, describeProvedEvent(proved, i))
	}
	if len(proved.Authority) == 0 {
		return
	}
	app.printText("  Authority, from the root to the signer; the checkpoint at position %d shows that each was live:", proved.CheckpointPosition)
	for _, grant := range slices.Backward(proved.Authority) {
		description := fmt.Sprintf("grant %d to %s", grant.Position, describeGrant(&grant.Grant))
		if grant.Position == entry.RootGrant {
			description = describeRoots(grant.Roots)
		}
		if len(grant.Rotations) > 0 {
			description += fmt.Sprintf(" (keys assigned at %v)", grant.Rotations)
		}
		app.printText("    %s", description)
	}
}
