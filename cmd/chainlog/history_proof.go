package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func (app *application) writeHistoryProof(ctx context.Context, shardText string, flags proveFlags) error {
	source, err := app.openClusterSource(ctx, shardText, flags.trust, 0)
	if err != nil {
		return err
	}
	// An unconfirmed head could end before an acknowledged event.
	source.MinPosition = entry.GenesisPosition
	file, result, err := audit.BuildHistoryProof(ctx, source, listKeySpellings(flags.key), flags.omitContent)
	if err != nil {
		return err
	}
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	if len(data) >= maxEvidenceBytes {
		return entry.Errorf(entry.CodeLimitExceeded, "the proof has %d bytes, and the limit is %d; use --omit-content or 'chainlog audit --key'", len(data), maxEvidenceBytes)
	}
	if err := fileutil.WriteFile(flags.outputPath, append(data, '\n'), 0o600); err != nil {
		return err
	}
	app.printResult(map[string]any{"shard": file.Shard, "event_count": len(result.Events), "head_size": file.Head.Size, "file": flags.outputPath},
		"Wrote the proof that key %q has exactly %d events in %s up to position %d, to %s", flags.key, len(result.Events), file.Shard, file.Head.Size, flags.outputPath)
	return app.printUncoveredPredecessors(ctx, file.Shard, "proof")
}

// printUncoveredPredecessors names each further shard that has earlier events of shard's port.
func (app *application) printUncoveredPredecessors(ctx context.Context, shard entry.ShardName, operation string) error {
	covered, err := app.logClient.AddPredecessors(ctx, []entry.ShardName{shard})
	if err != nil {
		return err
	}
	for _, predecessor := range covered[1:] {
		app.printNotice("events from before the port had its own shard are in %s, which needs a separate %s", predecessor, operation)
	}
	return nil
}

// verifyHistory checks a file from writeHistoryProof. expectedKey, if not empty, must be its only key, in every spelling.
func (app *application) verifyHistory(data []byte, trust verifier.Trust, expectedKey string) error {
	var file verifier.HistoryFile
	result, err := decodeAndVerify(data, &file, trust)
	if err != nil {
		return err
	}
	if expectedKey != "" {
		_, shardID, _ := proof.ParseOrigin(file.Head.Origin) // Verify has checked the origin.
		expectedHashes := map[entry.KeyHash]bool{}
		for _, spelling := range listKeySpellings(expectedKey) {
			keyHash := entry.HashKey(shardID, spelling)
			if !file.HasKey(keyHash) {
				return entry.Errorf(entry.CodeInvalidProof, "the file does not have the history of key %q", spelling)
			}
			expectedHashes[keyHash] = true
		}
		for _, key := range file.Keys {
			if !expectedHashes[key.KeyHash] && epcis.NormalizeIdentifier(string(key.Key)) != epcis.NormalizeIdentifier(expectedKey) {
				return entry.Errorf(entry.CodeInvalidProof, "the file also has the history of key hash %s, which is no listed spelling of %q; spell --key as it was given to 'prove'",
					key.KeyHash, expectedKey)
			}
		}
	}
	if app.isJSON {
		app.printJSON(formatProvedHistory(&file, result))
	} else {
		app.printProvedHistory(&file, result)
	}
	return nil
}

func formatProvedHistory(file *verifier.HistoryFile, result *verifier.HistoryResult) map[string]any {
	keys, events, tombstones := []any{}, []any{}, []any{}
	for _, key := range file.Keys {
		output := map[string]any{"key_hash": key.KeyHash}
		if key.Key != nil {
			output["key"] = string(key.Key)
		}
		keys = append(keys, output)
	}
	for _, event := range result.Events {
		events = append(events, map[string]any{
			"position": event.Position, "index": event.Index, "chain_hash": event.ChainHash, "timestamp": string(appendTimestamp(nil, event.Timestamp)),
			"grant": event.Entry.Grant, "authority": event.Authority, "event": formatProvedEvent(event.ProvedEntry, event.Index),
		})
	}
	for _, tombstone := range result.Tombstones {
		tombstones = append(tombstones, formatProvedEntry(tombstone))
	}
	return map[string]any{
		"valid": true, "shard": file.Shard, "head_size": file.Head.Size, "witnesses": append([]string{}, result.Witnesses...),
		"keys": keys, "event_count": len(events), "events": events, "tombstones": tombstones,
	}
}

func (app *application) printProvedHistory(file *verifier.HistoryFile, result *verifier.HistoryResult) {
	app.printText("The history is valid and complete: a majority of the replicas of %s signed that, up to position %d, exactly these %d events have the key",
		file.Shard, file.Head.Size, len(result.Events))
	for _, key := range file.Keys {
		if key.Key == nil {
			app.printText("  with the hash %s (check it with --key)", key.KeyHash)
		} else {
			app.printText("  %q", key.Key)
		}
	}
	if len(result.Witnesses) > 0 {
		app.printText("Cosigned by: %s", strings.Join(result.Witnesses, ", "))
	}
	printLine := func(proved *verifier.ProvedEntry, description string) {
		var grants []string
		for _, grant := range slices.Backward(proved.Authority) {
			grants = append(grants, fmt.Sprintf("%q (grant %d)", grant.Subject, grant.Position))
		}
		app.printText("\nPosition %d, %s\n  Time       %s\n  Authority  %s", proved.Position, description, entry.FormatTimestamp(proved.Timestamp), strings.Join(grants, " > "))
	}
	for _, event := range result.Events {
		printLine(event.ProvedEntry, fmt.Sprintf("event %d: %s", event.Index, describeProvedEvent(event.ProvedEntry, event.Index)))
	}
	for _, tombstone := range result.Tombstones {
		printLine(tombstone, describeEntry(tombstone.Entry))
	}
}
