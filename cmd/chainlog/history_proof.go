package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/client"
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
	source.Trust.AllowPortOnly = flags.isPortOnly
	shards := []entry.ShardName{source.Shard}
	if !flags.isPortOnly {
		if shards, err = source.Client.AddPredecessors(ctx, shards); err != nil {
			return err
		}
	}
	unlisted, err := findProvedAliases(ctx, source.Client, shards, flags.key)
	if err != nil {
		return err
	}
	spellings := append(listProvedSpellings(flags.key), unlisted...)
	if len(spellings) > verifier.MaxHistoryKeys {
		return entry.Errorf(entry.CodeLimitExceeded, "the key has %d spellings, and the limit of a proof is %d; use 'chainlog audit --key'", len(spellings), verifier.MaxHistoryKeys)
	}
	file, result, err := audit.BuildHistoryProof(ctx, source, spellings, flags.omitContent)
	if err != nil {
		return err
	} else if err := epcis.CheckQueryKey(flags.key); err != nil && len(result.Events) == 0 {
		return err
	}
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	if len(data) >= maxEvidenceBytes {
		return entry.Errorf(entry.CodeLimitExceeded, "the proof has %d bytes, and the limit is %d; use --omit-content or 'chainlog audit --key'", len(data), maxEvidenceBytes)
	}
	if flags.omitContent && len(unlisted) != 0 {
		app.printNotice("the file has only the hashes of the key's spellings, so 'verify --key' needs a further --key for each of %q", unlisted)
	}
	if flags.outputPath == standardOutputPath {
		_, err := app.stdout.Write(append(data, '\n'))
		return err
	} else if err := fileutil.WriteFile(flags.outputPath, append(data, '\n'), 0o600); err != nil {
		return err
	}
	app.printResult(map[string]any{"shard": file.Shard, "event_count": len(result.Events), "head_size": file.Head.Size, "coverage": result.Coverage, "file": flags.outputPath},
		"Wrote the proof that key %q has exactly %d events in %s, to %s", flags.key, len(result.Events), describeHistoryRanges(file), flags.outputPath)
	if result.Coverage != verifier.CoverageComplete {
		app.printNotice("%s", describeCoverageGap(file, result.Coverage))
	}
	return nil
}

// findProvedAliases returns the unlisted spellings of key in shards that listProvedSpellings lacks.
func findProvedAliases(ctx context.Context, logClient *client.Client, shards []entry.ShardName, key string) (spellings [][]byte, _ error) {
	isListed := map[string]bool{key: true}
	for index := 0; index < len(shards) && epcis.CheckQueryKey(key) == nil; index++ {
		unlisted, err := logClient.FindUnlistedSpellings(ctx, shards[index], []string{key}, client.Query{})
		if err != nil {
			return nil, fmt.Errorf("find the key's other spellings in %s: %w", shards[index], err)
		}
		for _, spelling := range unlisted {
			if !isListed[spelling] {
				spellings, isListed[spelling] = append(spellings, []byte(spelling)), true
			}
		}
	}
	return spellings, nil
}

func describeHistoryRanges(file *verifier.HistoryFile) string {
	var ranges []string
	for _, part := range file.ListParts() {
		ranges = append(ranges, fmt.Sprintf("%s up to position %d", part.Shard, part.Head.Size))
	}
	return strings.Join(ranges, " and ")
}

// describeCoverageGap says why a file whose coverage is not complete may lack events.
func describeCoverageGap(file *verifier.HistoryFile, coverage verifier.Coverage) string {
	switch country := file.Shard.GetCountry(); coverage {
	case verifier.CoveragePortOnly:
		return fmt.Sprintf("the file lacks the events from before the port had its own shard, which are in %s", country)
	case verifier.CoverageUnordered:
		return fmt.Sprintf("%s was opened without a split, so the file cannot show that its head of %s is later than that", file.Shard, country)
	default:
		return fmt.Sprintf("only 'verify --key' shows that the key hashes in %s and %s are of the same key", country, file.Shard)
	}
}

// verifyHistory checks a file from writeHistoryProof. expectedKeys, if any, are spellings of its only key.
func (app *application) verifyHistory(data []byte, trust verifier.Trust, expectedKeys []string) error {
	var file verifier.HistoryFile
	result, err := decodeAndVerify(data, &file, trust)
	if err != nil {
		return err
	}
	if len(expectedKeys) != 0 {
		for _, part := range file.ListParts() {
			if err := checkHistoryKey(part, expectedKeys[0], expectedKeys[1:]); err != nil {
				return err
			}
		}
		if result.Coverage == verifier.CoverageUnlinkedKeys {
			result.Coverage = verifier.CoverageComplete
		}
	}
	if app.isJSON {
		app.printJSON(formatProvedHistory(&file, result))
	} else {
		app.printProvedHistory(&file, result)
	}
	return nil
}

// checkHistoryKey fails unless the keys of part, which is verified, are the spellings of expectedKey, and include otherSpellings.
func checkHistoryKey(part *verifier.HistoryFile, expectedKey string, otherSpellings []string) error {
	_, shardID, _ := proof.ParseOrigin(part.Head.Origin) // Verify has checked the origin.
	expectedHashes := map[entry.KeyHash]bool{}
	for _, spelling := range listKeySpellings(expectedKey) {
		expectedHashes[entry.HashKey(shardID, spelling)] = true
	}
	required := listProvedSpellings(expectedKey)
	for _, spelling := range otherSpellings {
		if epcis.NormalizeIdentifier(spelling) != epcis.NormalizeIdentifier(expectedKey) {
			return newUsageError("--key %q is no spelling of %q", spelling, expectedKey)
		}
		required, expectedHashes[entry.HashKey(shardID, []byte(spelling))] = append(required, []byte(spelling)), true
	}
	for _, spelling := range required {
		if !part.HasKey(entry.HashKey(shardID, spelling)) {
			return entry.Errorf(entry.CodeInvalidProof, "the file does not have the history of key %q in %s", spelling, part.Shard)
		}
	}
	for _, key := range part.Keys {
		if !expectedHashes[key.KeyHash] && epcis.NormalizeIdentifier(string(key.Key)) != epcis.NormalizeIdentifier(expectedKey) {
			return entry.Errorf(entry.CodeInvalidProof, "the file also has the history of key hash %s, which is no listed spelling of %q; give --key for each spelling that 'prove' was given or has named",
				key.KeyHash, expectedKey)
		}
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
			"shard": event.Shard, "position": event.Position, "index": event.Index, "chain_hash": event.ChainHash, "timestamp": string(appendTimestamp(nil, event.Timestamp)),
			"grant": event.Entry.Grant, "authority": event.Authority, "event": formatProvedEvent(event.ProvedEntry, event.Index),
		})
	}
	for _, tombstone := range result.Tombstones {
		tombstones = append(tombstones, formatProvedEntry(tombstone))
	}
	output := map[string]any{
		"valid": true, "coverage": result.Coverage, "shard": file.Shard, "head_size": file.Head.Size, "witnesses": append([]string{}, result.Witnesses...),
		"keys": keys, "event_count": len(events), "events": events, "tombstones": tombstones,
	}
	if file.Predecessor != nil {
		output["predecessor_head_size"] = file.Predecessor.Head.Size
	}
	return output
}

func (app *application) printProvedHistory(file *verifier.HistoryFile, result *verifier.HistoryResult) {
	conclusion := "The history is valid and complete: a"
	if result.Coverage != verifier.CoverageComplete {
		conclusion = "The file is valid, but events may be missing: " + describeCoverageGap(file, result.Coverage) + ".\nA"
	}
	app.printText("%s majority of the replicas signed that, in %s, exactly these %d events have the key", conclusion, describeHistoryRanges(file), len(result.Events))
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
		app.printText("\nPosition %d of %s, %s\n  Time       %s\n  Authority  %s", proved.Position, proved.Shard, description, entry.FormatTimestamp(proved.Timestamp), strings.Join(grants, " > "))
	}
	for _, event := range result.Events {
		printLine(event.ProvedEntry, fmt.Sprintf("event %d: %s", event.Index, describeProvedEvent(event.ProvedEntry, event.Index)))
	}
	for _, tombstone := range result.Tombstones {
		printLine(tombstone, describeEntry(tombstone.Entry))
	}
}
