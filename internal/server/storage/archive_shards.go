package storage

import (
	"context"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListArchivedShards maps the name of each shard that has objects or unfinished uploads in Options.Objects to the prefix of some of them.
func (s *Store) ListArchivedShards(ctx context.Context) (map[entry.ShardName]string, error) {
	names, err := s.listObjectsAndUploads(ctx, shardsDirectory+"/")
	if err != nil {
		return nil, fmt.Errorf("%w: list %s: %w", ErrObjectStore, shardsDirectory, err)
	}
	prefixes := map[entry.ShardName]string{}
	for _, name := range names {
		if match := objectPrefixPattern.FindStringSubmatch(name); match != nil {
			directory := strings.TrimSuffix(strings.TrimPrefix(match[1], shardsDirectory+"/"), "-")
			prefixes[entry.ShardName(strings.ReplaceAll(directory, ".", "/"))] = match[0]
		}
	}
	return prefixes, nil
}

// HasObjectsWithPrefix reports whether Options.Objects has an object or unfinished upload whose name starts with prefix.
func (s *Store) HasObjectsWithPrefix(ctx context.Context, prefix string) (bool, error) {
	names, err := s.listObjectsAndUploads(ctx, prefix)
	return len(names) > 0, err
}

func (s *Store) listObjectsAndUploads(ctx context.Context, prefix string) ([]string, error) {
	names, err := s.options.Objects.ListUploads(ctx, prefix)
	if err != nil {
		return nil, err
	}
	objects, err := s.options.Objects.List(ctx, prefix)
	for _, object := range objects {
		names = append(names, object.Name)
	}
	return names, err
}
