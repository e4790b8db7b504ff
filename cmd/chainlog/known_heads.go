package main

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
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
				if !strings.HasPrefix(child.Name(), ".") {
					files = append(files, filepath.Join(path, child.Name()))
				}
			}
		}
		if len(files) == 0 {
			return nil, newUsageError("--head %s is an empty directory", path)
		}
		for _, file := range files {
			shard, head, err := loadHead(file)
			if err != nil {
				return nil, newUsageError("--head: %s is not a signed head: %v", file, err)
			}
			heads[shard] = append(heads[shard], head)
		}
	}
	return heads, nil
}

func loadHead(path string) (shard entry.ShardName, head proof.Head, err error) {
	note, err := os.ReadFile(path)
	if err == nil {
		head, err = proof.ParseHead(note)
	}
	if err == nil {
		shard, _, err = proof.ParseOrigin(head.Origin)
	}
	return shard, head, err
}
