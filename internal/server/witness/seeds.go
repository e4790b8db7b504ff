package witness

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
)

// SeedCache keeps the node addresses of each witnessed country, so that a restarted witness finds
// its registry after the configured seeds were replaced. Seeds are not trusted, so its errors are only logged.
type SeedCache struct {
	path   string
	logger *slog.Logger

	mutex sync.Mutex
	file  seedFile
}

type seedFile struct {
	Seeds map[string][]string `json:"seeds"`
}

// LoadSeedCache reads the cache in a Service's directory.
func LoadSeedCache(directory string, logger *slog.Logger) *SeedCache {
	cache := &SeedCache{path: filepath.Join(directory, "seeds.json"), logger: logger, file: seedFile{map[string][]string{}}}
	data, err := os.ReadFile(cache.path)
	if err == nil {
		err = fileutil.DecodeCheckedJSON(data, &cache.file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the witness starts with only its configured seeds", "path", cache.path, "error", err)
	}
	return cache
}

// ExtendSeeds returns the configured seeds of each country together with its cached addresses.
func (c *SeedCache) ExtendSeeds(configured map[string][]string) map[string][]string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	extended := map[string][]string{}
	for country, seeds := range configured {
		extended[country] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(seeds, c.file.Seeds[country]))))
	}
	return extended
}

// SaveAddresses stores the addresses of state's nodes, if they have changed.
func (c *SeedCache) SaveAddresses(state *registry.State) {
	var addresses []string
	for _, node := range state.ListNodes() {
		addresses = append(addresses, node.Address)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.file.Seeds[state.GetCountry()]
	if slices.Equal(previous, addresses) {
		return
	}
	c.file.Seeds[state.GetCountry()] = addresses
	data, err := fileutil.EncodeCheckedJSON(c.file)
	if err == nil {
		err = fileutil.WriteFile(c.path, data, 0o600)
	}
	if err != nil {
		c.file.Seeds[state.GetCountry()] = previous
		c.logger.Warn("the witness could not store its seeds", "path", c.path, "error", err)
	}
}
