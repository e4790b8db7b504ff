package storage

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ShardsDirectory holds the objects of the sealed segments.
const ShardsDirectory = shardsDirectory

// TailsDirectory holds the objects in which package archive keeps the records after the sealed segments.
const TailsDirectory = "tails"

// ListArchivedShards maps the name of each shard that has objects or unfinished uploads in Options.Objects to the prefix of some of them.
func (s *Store) ListArchivedShards(ctx context.Context) (map[entry.ShardName]string, error) {
	names, err := s.listObjectsAndUploads(ctx, shardsDirectory+"/")
	tailNames, tailErr := s.listObjectsAndUploads(ctx, TailsDirectory+"/")
	if names, err = append(tailNames, names...), cmp.Or(err, tailErr); err != nil {
		return nil, fmt.Errorf("%w: list %s: %w", ErrObjectStore, shardsDirectory, err)
	}
	prefixes := map[entry.ShardName]string{}
	for _, name := range names {
		if shard, prefix := parseObjectPrefix(name); prefix != "" {
			prefixes[shard] = prefix
		}
	}
	return prefixes, nil
}

// HasObjectsWithPrefix reports whether Options.Objects has an object or unfinished upload whose name starts with prefix.
func (s *Store) HasObjectsWithPrefix(ctx context.Context, prefix string) (bool, error) {
	names, err := s.listObjectsAndUploads(ctx, prefix)
	return len(names) > 0, err
}

// HasObjectsWithItsName is Store.HasObjectsWithPrefix for this shard, and for any lost one with its name.
func (s *ShardStore) HasObjectsWithItsName(ctx context.Context) (bool, error) {
	if hasTail, err := s.store.HasObjectsWithPrefix(ctx, path.Join(TailsDirectory, path.Base(s.directory))+"-"); hasTail || err != nil {
		return hasTail, err
	}
	return s.store.HasObjectsWithPrefix(ctx, s.directory+"-")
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

func formatObjectPrefix(shardDirectory string, shardID entry.Hash) string {
	return fmt.Sprintf("%s-%x/", shardDirectory, shardID[:8])
}

// parseObjectPrefix returns the result of formatObjectPrefix with which objectName starts, or "", and the shard in it.
func parseObjectPrefix(objectName string) (_ entry.ShardName, prefix string) {
	match := objectPrefixPattern.FindStringSubmatch(objectName)
	if match == nil {
		return "", ""
	}
	directory := strings.TrimSuffix(path.Base(match[1]), "-")
	return entry.ShardName(strings.ReplaceAll(directory, ".", "/")), match[0]
}
