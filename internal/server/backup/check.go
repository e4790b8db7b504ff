package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// checker compares a backup's records with its heads.
type checker struct {
	directory string
	// heads and headErrors hold the result of reading each shard's head file.
	heads      map[entry.ShardName]proof.Head
	headErrors map[entry.ShardName]error
	// frontiers are those of each shard's records up to its head.
	frontiers       map[entry.ShardName]*proof.Frontier
	registryRecords []entry.Record
	// citedPositions holds the last tombstone that a stub among those records cites.
	citedPositions map[entry.ShardName]uint64
}

// Check verifies the backup in directory without changing it: its checksums and hash chains, and that
// every shard which a run has copied is present and reaches a majority-signed head. It also returns
// the registry's shards that no run has copied completely. An otherwise intact backup whose registry lacks an endorsement is an error.
func Check(ctx context.Context, directory string, trustedSets []entry.Hash, onProgress func(recordCount int)) (reports []storage.Report, omitted []entry.ShardName, _ error) {
	found, err := readManifest(directory)
	if err != nil {
		return nil, nil, err
	}
	c := &checker{directory: directory, heads: map[entry.ShardName]proof.Head{}, headErrors: map[entry.ShardName]error{}, frontiers: map[entry.ShardName]*proof.Frontier{}}
	c.citedPositions = map[entry.ShardName]uint64{}
	if err := c.readHeads(); err != nil {
		return nil, nil, err
	}
	if _, err := os.Stat(filepath.Join(directory, storageDirectory)); !errors.Is(err, fs.ErrNotExist) {
		if reports, err = storage.CheckRecords(ctx, filepath.Join(directory, storageDirectory), storage.Options{}, onProgress, c.addRecord); err != nil {
			return nil, nil, err
		}
	}
	registryName := entry.GetRegistryName(found.Country)
	reports = slices.DeleteFunc(reports, func(report storage.Report) bool {
		return report.Shard != registryName && report.IsIntact() && c.isFirstRunIncomplete(found, &report)
	})
	isReported := func(name entry.ShardName) bool {
		return slices.ContainsFunc(reports, func(report storage.Report) bool { return report.Shard == name })
	}
	for _, name := range slices.Concat(found.Shards, slices.Sorted(maps.Keys(c.heads)), []entry.ShardName{registryName}) {
		if !isReported(name) {
			reports = append(reports, storage.Report{Shard: name, StateError: "the shard's records are missing"})
		}
	}
	log := verifier.RegistryLog{Records: c.registryRecords, Head: c.heads[registryName]}
	state, registryErr := log.Verify(found.Country, verifier.Trust{RegistryIDs: map[string]entry.Hash{found.Country: found.RegistryID}, ReplicaSets: trustedSets})
	isUnendorsed := registryErr != nil && state != nil && state.VerifyHead(registryName, log.Head) == nil
	if registryErr != nil && !isUnendorsed {
		state = nil
		c.headErrors[registryName] = cmp.Or(c.headErrors[registryName], registryErr)
	}
	for i := range reports {
		// Only an interrupted run, whose records are not restored, may lack a cited tombstone.
		reports[i].CheckUnsyncedStubs(func(stub storage.Stub) bool { return stub.Position > c.heads[reports[i].Shard].Size })
		if err := cmp.Or(c.checkHead(reports[i].Shard, state), c.checkCitations(&reports[i])); err != nil && reports[i].IsIntact() {
			reports[i].HeadError = err.Error()
		}
	}
	if isUnendorsed && !slices.ContainsFunc(reports, func(report storage.Report) bool { return !report.IsIntact() }) {
		return nil, nil, fmt.Errorf("the files in %s match their heads, but the heads verify only with a trust file, given with --trust: %w", directory, registryErr)
	}
	if state != nil {
		for _, definition := range state.ListShards() {
			if !isReported(definition.Name) {
				omitted = append(omitted, definition.Name)
			}
		}
	}
	return reports, omitted, nil
}

// isFirstRunIncomplete reports whether nothing in the backup shows a complete run for the shard of report.
func (c *checker) isFirstRunIncomplete(found manifest, report *storage.Report) bool {
	if _, hasHead := c.heads[report.Shard]; hasHead || slices.Contains(found.Shards, report.Shard) {
		return false
	}
	var saved progress
	return report.ApplyPoint == nil || json.Unmarshal(report.ApplyPoint, &saved) == nil && saved.Head == nil
}

func (c *checker) readHeads() error {
	files, err := os.ReadDir(filepath.Join(c.directory, HeadsDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range files {
		stem, isHead := strings.CutSuffix(file.Name(), headSuffix)
		name := entry.ShardName(strings.Replace(stem, ".", "/", 1))
		if !isHead || !name.IsValid() {
			continue
		}
		head, err := readHeadFile(c.directory, name)
		c.heads[name], c.headErrors[name], c.frontiers[name] = head, err, new(proof.Frontier)
	}
	return nil
}

func (c *checker) addRecord(name entry.ShardName, record entry.Record, chainHash entry.Hash) {
	if record.Position > c.heads[name].Size {
		return
	}
	c.citedPositions[name] = max(c.citedPositions[name], storage.FindCitedPosition(record.Data))
	if c.frontiers[name].Append(chainHash); name.IsRegistry() {
		record.Data = bytes.Clone(record.Data)
		c.registryRecords = append(c.registryRecords, record)
	}
}

// checkCitations fails if a stub cites a tombstone after the stored head, at which a restore ends.
func (c *checker) checkCitations(report *storage.Report) error {
	var saved progress
	cited := c.citedPositions[report.Shard]
	if json.Unmarshal(report.ApplyPoint, &saved) == nil && saved.Head != nil && cited > saved.Head.Size {
		return fmt.Errorf("a stub cites position %d, but a restore ends at position %d", cited, saved.Head.Size)
	}
	return nil
}

// checkHead skips the signatures if state is nil, which the registry's own report explains.
func (c *checker) checkHead(name entry.ShardName, state *verifier.Registry) error {
	head, found := c.heads[name]
	if !found {
		return fmt.Errorf("%s is missing", getHeadPath(c.directory, name))
	}
	err := c.headErrors[name]
	if frontier := c.frontiers[name]; err == nil && (frontier.GetSize() != head.Size || frontier.ComputeRoot() != head.Root) {
		err = fmt.Errorf("the first %d records do not give its root at size %d", frontier.GetSize(), head.Size)
	}
	if err == nil && state != nil {
		err = state.VerifyHead(name, head)
	}
	if err != nil {
		return fmt.Errorf("%s does not verify: %w", getHeadPath(c.directory, name), err)
	}
	return nil
}
