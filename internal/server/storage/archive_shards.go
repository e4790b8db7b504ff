package storage

import (
	"context"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListArchivedShards maps the name of each shard that has objects in Options.Objects to the prefix of some of them.
func (s *Store) ListArchivedShards(ctx context.Context) (map[entry.ShardName]string, error) {
	objects, err := s.options.Objects.List(ctx, shardsDirectory+"/")
	if err != nil {
		return nil, fmt.Errorf("%w: list %s: %w", ErrObjectStore, shardsDirectory, err)
	}
	prefixes := map[entry.ShardName]string{}
	for _, object := range objects {
		if match := objectPrefixPattern.FindStringSubmatch(object.Name); match != nil {
			directory := strings.TrimSuffix(strings.TrimPrefix(match[1], shardsDirectory+"/"), "-")
			prefixes[entry.ShardName(strings.ReplaceAll(directory, ".", "/"))] = match[0]
		}
	}
	return prefixes, nil
}

// HasObjectsWithPrefix reports whether Options.Objects has an object whose name starts with prefix.
func (s *Store) HasObjectsWithPrefix(ctx context.Context, prefix string) (bool, error) {
	objects, err := s.options.Objects.List(ctx, prefix)
	return len(objects) > 0, err
}
