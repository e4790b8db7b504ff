package view

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

func (v *View) getHeadDirectory() string {
	return filepath.Join(v.options.CacheDirectory, v.definition.Name+".heads")
}

// checkKeptHeads fails if an earlier run verified a shard that the view should hold, and that has since
// been lost or replaced. Each Consumer checks the head of its own shard.
func (v *View) checkKeptHeads(ctx context.Context, c *client.Client) error {
	if v.options.CacheDirectory == "" {
		return nil
	}
	files, err := os.ReadDir(v.getHeadDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range files {
		path := filepath.Join(v.getHeadDirectory(), file.Name())
		// The other files are evidence of conflicts, or temporary.
		if filepath.Ext(path) != "" {
			continue
		}
		note, err := fileutil.ReadFile(path, fileutil.MaxSettingsBytes)
		if err != nil {
			return err
		}
		head, _ := proof.ParseHead(note)
		name, _, err := proof.ParseOrigin(head.Origin)
		if err != nil || !slices.Contains(v.ListShards(), name) && !slices.Contains(v.options.FollowedCountries, name.GetCountry()) {
			continue
		}
		if err := entry.AsError(c.CheckHeadOrigin(ctx, head)); err != nil && err.Code == entry.CodeTruncated {
			return entry.Errorf(err.Code, "%s; to accept the loss, move %s away", err.Message, path)
		} else if err != nil {
			return err
		}
	}
	return nil
}
