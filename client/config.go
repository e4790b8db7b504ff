package client

import (
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// fileVersion is the format version of every JSON file that this package writes.
const fileVersion = 1

// Config is a client's configuration file.
type Config struct {
	// TrustFile and KeyFile are paths. In the file, a relative path starts at the file's directory.
	TrustFile string `json:"trust_file"`
	KeyFile   string `json:"key_file,omitempty"`
	// Countries is keyed by lowercase country code.
	Countries map[string]CountryConfig `json:"countries"`
	// MaxStaleness is how long the commands view and relay serve content that no majority has
	// confirmed; 0 selects one minute. They reload it while they run.
	MaxStaleness Duration `json:"max_staleness,omitempty"`
	// Pins are the grants that the holders of keys have consented to.
	Pins []Pin `json:"pins,omitempty"`

	// originalPaths maps each path that LoadConfig resolved to its text in the file.
	originalPaths map[string]string
}

// Duration is a time.Duration that JSON encodes as a string such as "1h30m".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// CountryConfig holds the addresses (host:port) of one country.
type CountryConfig struct {
	// Seeds are nodes that serve the registry. They are not trusted: the registry is verified
	// against the trust file, and all other traffic goes to the nodes that it lists.
	Seeds []string `json:"seeds"`
	// Views are the view servers that the command line queries by default.
	Views []string `json:"views,omitempty"`
}

// Trust is the root of all verification.
type Trust struct {
	// Countries maps a country code to the ID of its registry, which is the hash of its genesis.
	Countries map[string]entry.Hash `json:"countries"`
	// ReplicaSets are the digests of the registries' replica sets that need no endorsement. Only a
	// registry that an earlier release moved has such sets.
	ReplicaSets []entry.Hash `json:"trusted_replica_sets,omitempty"`
}

type fileHeader struct {
	Version int `json:"version"`
}

type configFile struct {
	fileHeader
	*Config
}

type trustFile struct {
	fileHeader
	*Trust
}

// LoadConfig reads a configuration file, and resolves its relative paths against its directory.
func LoadConfig(path string) (*Config, error) {
	config := Config{originalPaths: map[string]string{}}
	if err := readJSONFile("configuration", path, &configFile{Config: &config}); err != nil {
		return nil, err
	}
	if config.TrustFile == "" || len(config.Countries) == 0 {
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "configuration file %s needs trust_file and at least one entry in countries", path)
	}
	for _, file := range []*string{&config.TrustFile, &config.KeyFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			resolved := filepath.Join(filepath.Dir(path), *file)
			config.originalPaths[resolved], *file = *file, resolved
		}
	}
	return &config, nil
}

// SaveConfig atomically replaces the configuration file at path. It stores paths as given, except
// that a path which LoadConfig resolved from the same file regains its original form.
func SaveConfig(path string, config *Config) error {
	saved := *config
	for _, file := range []*string{&saved.TrustFile, &saved.KeyFile} {
		if original, found := config.originalPaths[*file]; found && filepath.Join(filepath.Dir(path), original) == *file {
			*file = original
		}
	}
	return writeJSONFile(path, configFile{fileHeader{fileVersion}, &saved})
}

// LoadTrust reads a trust file.
func LoadTrust(path string) (*Trust, error) {
	var trust Trust
	if err := readJSONFile("trust", path, &trustFile{Trust: &trust}); err != nil {
		return nil, err
	}
	if len(trust.Countries) == 0 {
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "trust file %s needs at least one entry in countries", path)
	}
	return &trust, nil
}

// SaveTrust atomically replaces the trust file at path.
func SaveTrust(path string, trust *Trust) error {
	return writeJSONFile(path, trustFile{fileHeader{fileVersion}, trust})
}

// readJSONFile decodes a versioned file into value, which must embed fileHeader.
func readJSONFile(description, path string, value any) error {
	data, err := fileutil.ReadText(path)
	if err != nil {
		return entry.Errorf(entry.CodeInvalidConfiguration, "read the %s file: %v", description, err)
	}
	var header fileHeader
	if err = json.Unmarshal(data, &header); err == nil {
		if header.Version != fileVersion {
			return entry.Errorf(entry.CodeUnsupportedVersion, "%s file %s has version %d, expected %d", description, path, header.Version, fileVersion)
		}
		err = fileutil.DecodeJSON(data, value)
	}
	if err != nil {
		return entry.Errorf(entry.CodeInvalidConfiguration, "%s file %s is not valid: %v", description, path, err)
	}
	return nil
}

func writeJSONFile(path string, value any) error {
	if err := fileutil.WriteJSON(path, value, 0o644); err != nil {
		return entry.Errorf(entry.CodeInternal, "write %s: %v", path, err)
	}
	return nil
}
