package main

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func (app *application) writeJourneyProof(command *cobra.Command, patterns string, flags proveFlags) error {
	if err := checkShipmentKey(flags.key); err != nil {
		return err
	}
	trust, err := app.loadTrust(flags.trust)
	if err != nil {
		return err
	}
	_, shards, err := app.resolveReadShards(command, patterns)
	if err != nil {
		return err
	} else if slices.ContainsFunc(shards, entry.ShardName.IsRegistry) {
		return newUsageError("SHARDS is %q, but a registry has no events", patterns)
	}
	file, journey, err := audit.BuildJourneyProof(command.Context(), audit.JourneyRequest{
		Client: app.logClient, Shards: shards, Key: flags.key, Trust: trust, MaxRecordBytes: maxEvidenceBytes, Logger: app.newLevelLogger(slog.LevelWarn),
	})
	if err == nil {
		err = writeEvidenceFile(flags.outputPath, file, "name fewer shards")
	}
	if err != nil {
		return err
	}
	eventCount := len(mergeJourneyHistories(journey).Events)
	app.printResult(map[string]any{"key": flags.key, "shards": formatJourneyShards(journey), "containers": append([]string{}, journey.Containers...), "event_count": eventCount, "file": flags.outputPath},
		"Wrote the proof that key %q and its %d containers have exactly %d events in %d shards, to %s", flags.key, len(journey.Containers), eventCount, len(shards), flags.outputPath)
	isOmitted := func(name entry.ShardName) bool { return !slices.Contains(shards, name) }
	if slices.ContainsFunc(journey.Shards, func(shard *verifier.ProvedShard) bool {
		return slices.ContainsFunc(shard.Registry.ListDataShards(), isOmitted)
	}) {
		app.printNotice("the file lacks some shards of its countries, so 'chainlog verify' accepts it only with --shards")
	}
	return nil
}

// parseShardPatterns returns the canonical patterns of a comma-separated list, which may be empty.
func parseShardPatterns(text string) (patterns []string, _ error) {
	if text == "" {
		return nil, nil
	}
	for pattern := range strings.SplitSeq(text, ",") {
		name, isWildcard := parseWildcard(strings.TrimSpace(pattern))
		shard, err := entry.ParseShardName(name)
		if err != nil || isWildcard && string(shard) != shard.GetCountry() {
			return nil, newUsageError("--shards has %.80q; expected a shard or a pattern such as 'nl/*'", pattern)
		} else if isWildcard {
			shard += "/*"
		}
		patterns = append(patterns, string(shard))
	}
	return patterns, nil
}

// verifyJourney checks a file from writeJourneyProof.
func (app *application) verifyJourney(ctx context.Context, data []byte, trust verifier.Trust, flags verifyFlags) (err error) {
	if trust.JourneyShards, err = parseShardPatterns(flags.shards); err != nil {
		return err
	}
	var file verifier.JourneyFile
	if err := verifier.DecodeFile(data, &file); err != nil {
		return err
	}
	journey, err := custody.VerifyJourney(ctx, &file, trust)
	if err != nil {
		return err
	}
	if flags.key != "" && epcis.NormalizeIdentifier(flags.key) != epcis.NormalizeIdentifier(file.Key) {
		return entry.Errorf(entry.CodeInvalidProof, "the file is the journey of key %.200q, expected %.200q", file.Key, flags.key)
	}
	for _, shard := range journey.Shards {
		if !(timeRange{since: flags.minHeadTime}).containsTimestamp(shard.Timestamp) {
			return entry.Errorf(entry.CodeInvalidProof, "journey may be incomplete: its head of %s is from %s, before --as-of", shard.Name, entry.FormatTimestamp(shard.Timestamp))
		}
	}
	omittedCountries := slices.DeleteFunc(slices.Sorted(maps.Keys(trust.RegistryIDs)), func(country string) bool { return file.Registries[country].Records != nil })
	if app.isJSON {
		app.printJSON(formatJourney(&file, journey, omittedCountries))
	} else {
		app.printJourney(&file, journey, omittedCountries)
	}
	return nil
}

// mergeJourneyHistories returns the events and tombstones of all shards by log time.
func mergeJourneyHistories(journey *custody.Journey) *verifier.HistoryResult {
	merged := new(verifier.HistoryResult)
	for _, shard := range journey.Shards {
		merged.Events, merged.Tombstones = append(merged.Events, shard.Events...), append(merged.Tombstones, shard.Tombstones...)
	}
	slices.SortStableFunc(merged.Events, func(a, b verifier.HistoryEvent) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	slices.SortStableFunc(merged.Tombstones, func(a, b *verifier.ProvedEntry) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return merged
}

// datedHead is a head with the log time of its last entry.
type datedHead struct {
	Shard      entry.ShardName `json:"shard"`
	HeadSize   uint64          `json:"head_size"`
	Timestamp  string          `json:"timestamp"`
	EventCount int             `json:"event_count"`
	Witnesses  []string        `json:"witnesses,omitempty"`
}

func formatJourneyShards(journey *custody.Journey) (heads []datedHead) {
	for _, shard := range journey.Shards {
		heads = append(heads, datedHead{shard.Name, shard.Size, string(appendTimestamp(nil, shard.Timestamp)), len(shard.Events), shard.Witnesses})
	}
	return heads
}

func formatJourneyRegistries(file *verifier.JourneyFile) (heads []datedHead) {
	for _, country := range slices.Sorted(maps.Keys(file.Registries)) {
		last := file.Registries[country].Records[len(file.Registries[country].Records)-1]
		heads = append(heads, datedHead{Shard: entry.GetRegistryName(country), HeadSize: last.Position, Timestamp: string(appendTimestamp(nil, last.Timestamp))})
	}
	return heads
}

func formatJourney(file *verifier.JourneyFile, journey *custody.Journey, omittedCountries []string) map[string]any {
	output := formatHistoryEntries(mergeJourneyHistories(journey))
	maps.Copy(output, map[string]any{
		"key": file.Key, "shards": formatJourneyShards(journey), "registries": formatJourneyRegistries(file), "omitted_countries": append([]string{}, omittedCountries...),
		"containers": append([]string{}, journey.Containers...), "found": journey.Shipment != nil, "state": nil,
	})
	if journey.Shipment != nil {
		output["state"], _ = describeShipment(journey.Shipment)
	}
	return output
}

func (app *application) printJourney(file *verifier.JourneyFile, journey *custody.Journey, omittedCountries []string) {
	app.printText("The journey of %s is valid. It has every event of that key and of its %d containers in these shards, up to these heads:", quoteUnprintable(file.Key), len(journey.Containers))
	heads := [][]string{{"  SHARD", "POSITION", "TIME", "EVENTS", "COSIGNED BY"}}
	for _, head := range slices.Concat(formatJourneyShards(journey), formatJourneyRegistries(file)) {
		heads = append(heads, []string{"  " + string(head.Shard), strconv.FormatUint(head.HeadSize, 10), head.Timestamp, strconv.Itoa(head.EventCount), cmp.Or(strings.Join(head.Witnesses, ","), "-")})
	}
	app.printTable(heads)
	if len(omittedCountries) != 0 {
		app.printText("It shows nothing about these countries of the trust file: %s", strings.Join(omittedCountries, ", "))
	}
	if journey.Shipment == nil {
		app.printText("\nThe key has no hold, and no event that is not erased.")
	} else {
		_, table := describeShipment(journey.Shipment)
		app.printText("\nCustody at those heads:")
		app.printTable(table)
	}
	app.printHistoryEntries(mergeJourneyHistories(journey))
}
