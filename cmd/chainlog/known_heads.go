package main

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// loadKnownHeads reads signed heads, by shard. Each of paths is one, or a directory of them.
func loadKnownHeads(paths []string) (map[entry.ShardName][]proof.Head, error) {
	heads := map[entry.ShardName][]proof.Head{}
	for _, path := range paths {
		files := []string{path}
		if children, err := os.ReadDir(path); err == nil {
			files = nil
			for _, child := range children {
				// Temporary files start with a dot.
				if file := filepath.Join(path, child.Name()); !strings.HasPrefix(child.Name(), ".") && !isConflictEvidence(file) {
					files = append(files, file)
				}
			}
		}
		if len(files) == 0 {
			return nil, newUsageError("--head %s is an empty directory", path)
		}
		for _, file := range files {
			shard, head, err := loadHead(file)
			if err != nil {
				return nil, newUsageError("--head: %s is neither a signed head nor a JSON object with one in \"head\": %v", file, err)
			}
			heads[shard] = append(heads[shard], head)
		}
	}
	return heads, nil
}

// isConflictEvidence reports whether path is a file that a consumer wrote beside its heads after a fork or a rollback.
func isConflictEvidence(path string) bool {
	if !strings.HasPrefix(filepath.Base(path), "chainlog-") {
		return false
	}
	var members map[string]json.RawMessage
	data, err := readEvidenceFile(path)
	return err == nil && json.Unmarshal(data, &members) == nil && members["head"] == nil
}

func loadHead(path string) (shard entry.ShardName, _ proof.Head, _ error) {
	var file struct {
		Head proof.Head `json:"head"`
	}
	data, err := readEvidenceFile(path)
	if err == nil && json.Unmarshal(data, &file) != nil {
		file.Head, err = proof.ParseHead(data)
	}
	if err == nil {
		shard, _, err = proof.ParseOrigin(file.Head.Origin)
	}
	// A damaged origin would pass for that of a lost shard.
	if head := file.Head; err == nil && len(head.Signatures) > 0 && !slices.ContainsFunc(head.Signatures, func(line proof.Signature) bool { return line.Name == head.Origin }) {
		err = entry.Errorf(entry.CodeInvalidHead, "no signature names the head's origin %s", head.Origin)
	}
	return shard, file.Head, err
}

// checkHeadOrigins fails if the country of pattern no longer has the shard of one of heads. Only for a
// recovery does an unconfirmed registry show that.
func (app *application) checkHeadOrigins(ctx context.Context, pattern string, heads map[entry.ShardName][]proof.Head, isRecovery bool) error {
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	const advice = "restore a newer backup, or accept the loss by leaving that head out"
	country, _, _ := strings.Cut(strings.ToLower(pattern), "/")
	for _, shard := range slices.Sorted(maps.Keys(heads)) {
		for _, head := range heads[shard] {
			if shard.GetCountry() != country {
				continue
			}
			// A recovery would continue the registry from one of the copies that lack the shard.
			lostErr := entry.Errorf(entry.CodeTruncated, "a kept head shows %d entries of shard %s, but no reachable copy of the registry has such a shard: it was lost; %s", head.Size, shard, advice)
			if isRecovery && operator.IsShardUnknownToAllNodes(ctx, logClient, shard) {
				return lostErr
			}
			if err := entry.AsError(logClient.CheckHeadOrigin(ctx, head)); err != nil && err.Code == entry.CodeTruncated {
				return entry.Errorf(err.Code, "%s; %s", err.Message, advice)
			} else if err != nil && err.Code == entry.CodeNoQuorum && isRecovery {
				return lostErr
			} else if err != nil {
				return err
			}
			state, err := logClient.GetCachedRegistry(ctx, country)
			if err != nil {
				return err
			}
			if isRecovery && state.VerifyHead(shard, head) != nil && state.VerifyKeptHead(shard, head) == nil {
				return entry.Errorf(entry.CodeTruncated, "a kept head shows %d entries of shard %s, but its signers were replaced at an earlier position: those entries were lost; %s", head.Size, shard, advice)
			}
		}
	}
	return nil
}
