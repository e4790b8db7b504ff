package storage

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// ShardsDirectory holds the objects of the sealed segments.
const ShardsDirectory = shardsDirectory

// TailsDirectory holds the objects in which package archive keeps the records after the sealed segments.
const TailsDirectory = "tails"

// ListArchivedShards maps the name of each shard that has objects or unfinished uploads in Options.Objects to the prefix of some of them.
func (s *Store) ListArchivedShards(ctx context.Context) (map[entry.ShardName]string, error) {
	names, err := objectstore.ListObjectsAndUploads(ctx, s.options.Objects, shardsDirectory+"/")
	tailNames, tailErr := objectstore.ListObjectsAndUploads(ctx, s.options.Objects, TailsDirectory+"/")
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
	names, err := objectstore.ListObjectsAndUploads(ctx, s.options.Objects, prefix)
	return len(names) > 0, err
}

// HasObjectsWithItsName is Store.HasObjectsWithPrefix for this shard, and for any lost one with its name.
func (s *ShardStore) HasObjectsWithItsName(ctx context.Context) (bool, error) {
	if hasTail, err := s.store.HasObjectsWithPrefix(ctx, path.Join(TailsDirectory, path.Base(s.directory))+"-"); hasTail || err != nil {
		return hasTail, err
	}
	return s.store.HasObjectsWithPrefix(ctx, s.directory+"-")
}

// ListRecordPrefixes returns the prefixes of the objects that hold the shard's records.
func (s *ShardStore) ListRecordPrefixes() []string {
	return []string{formatObjectPrefix(s.directory, s.id), TailsDirectory + "/" + FormatShardScope(s.name, s.id) + "/"}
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
