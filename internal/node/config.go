package node

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// ConfigVersion is the version of the configuration file format.
const ConfigVersion = 1

// Defaults of the optional Config fields.
const (
	DefaultErasureDeadline    = time.Hour
	DefaultMaxPendingBytes    = 256 << 20
	DefaultMaxReplayedRecords = 4 << 20
	DefaultScrubInterval      = 7 * 24 * time.Hour
)

// Config is a node's configuration file. A zero optional field selects its default.
// LoadConfig resolves relative paths against the directory of the file.
type Config struct {
	// Version must be ConfigVersion.
	Version int `json:"version"`
	// Name is the node's name in the registry.
	Name string `json:"name"`
	// ListenAddress is the host:port of the TLS listener for clients and peers.
	ListenAddress string `json:"listen_address"`
	// DataDirectory holds the WAL, segments, indexes and snapshots. The files below must be
	// outside it, so that a node whose disk is replaced keeps its identity and rejoins by itself.
	DataDirectory string `json:"data_directory"`
	// KeyFile is the node's Ed25519 key in PKCS #8 PEM. It signs heads and TLS handshakes.
	KeyFile string `json:"key_file"`
	// CertificateFile is the PEM certificate of that key from the country's CA.
	// The node reloads it when it changes.
	CertificateFile string `json:"certificate_file"`
	// RegistryGenesisFile holds the encoded, signed genesis entry of the country's registry.
	RegistryGenesisFile string `json:"registry_genesis_file"`

	// SeedAddresses lists nodes to read the registry from, in addition to those that the node's
	// own copy names. A node needs them when every node of the genesis has been removed.
	SeedAddresses []string `json:"seed_addresses,omitempty"`
	// MarkerDirectory holds the marker that shows, after a process restart, that DataDirectory is
	// current. A marker counts only during the boot that wrote it, so a tmpfs suits it best.
	MarkerDirectory string `json:"marker_directory,omitempty"`
	// TrustDiskAfterReboot lets replicas vote after a reboot without first hearing from their
	// peers, so a shard resumes with a bare majority. It is off because a disk restored from an
	// old image could then elect a leader that lacks acknowledged entries. Enable it only where
	// disks are never restored in place. See journal/restart-rule.md.
	TrustDiskAfterReboot bool `json:"trust_disk_after_reboot,omitempty"`
	// MonitoringAddress is the host:port of the plain HTTP listener for /metrics, /livez and
	// /readyz. Empty disables the listener.
	MonitoringAddress string `json:"monitoring_address,omitempty"`
	// EnableProfiling adds /debug/pprof/ to the monitoring listener. It is off because that
	// listener has no authentication; enable it to diagnose CPU or memory use.
	EnableProfiling bool `json:"enable_profiling,omitempty"`
	// ErasureDeadline is the longest time that erased content stays on this node.
	ErasureDeadline Duration `json:"erasure_deadline,omitempty"`
	// ScrubInterval is the time between two background checks of each shard's segments.
	ScrubInterval Duration `json:"scrub_interval,omitempty"`
	// MaxPendingBytes bounds the memory of appends that have no result yet.
	MaxPendingBytes int64 `json:"max_pending_bytes,omitempty"`
	// MaxLeaderStreams is the number of a shard's append streams above which its leader asks writers
	// to move to the followers, which forward their entries in batches. That divides the leader's
	// packet rate. It is off (0) because a forwarded append takes one more round trip, and a failed
	// follower then delays its writers. Set it where the network's packet rate limits a shard with
	// thousands of writers. See journal/connections.md.
	MaxLeaderStreams int `json:"max_leader_streams,omitempty"`
	// BackgroundBytesPerSecond limits the disk I/O of compaction, scrubbing and backfill. Zero
	// selects the default of the storage package.
	BackgroundBytesPerSecond int64 `json:"background_bytes_per_second,omitempty"`
	// EgressBytesPerSecond is the budget for tail streams, above which new subscribers are
	// redirected to relays. Zero selects the default of the relay package.
	EgressBytesPerSecond int64 `json:"egress_bytes_per_second,omitempty"`
	// BulkBytesPerSecond limits what the node sends of history and snapshots. Zero selects the
	// default of the readservice package.
	BulkBytesPerSecond int64 `json:"bulk_bytes_per_second,omitempty"`
	// ReserveBytes is the free disk space below which appends are refused. Zero selects the default
	// of the wal package.
	ReserveBytes int64 `json:"reserve_bytes,omitempty"`
	// MaxReplayedRecords is the lag above which a replica starts from a checkpoint and copies the
	// earlier history in the background.
	MaxReplayedRecords uint64 `json:"max_replayed_records,omitempty"`
	// Witness makes the node a witness for other countries.
	Witness *WitnessConfig `json:"witness,omitempty"`
}

// WitnessConfig selects the countries whose heads a node cosigns. Every field is required.
type WitnessConfig struct {
	// TrustFile pins their registries, and Seeds lists addresses of their nodes by country.
	TrustFile string              `json:"trust_file"`
	Seeds     map[string][]string `json:"seeds"`
	// StateDirectory holds the last cosigned heads. It must be outside Config.DataDirectory, which
	// may be wiped or restored, because a witness without them cosigns any history.
	StateDirectory string `json:"state_directory"`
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

// LoadConfig reads and validates the configuration file at path.
func LoadConfig(path string) (Config, error) {
	data, err := fileutil.ReadText(path)
	if err != nil {
		return Config{}, fmt.Errorf("read node configuration: %w", err)
	}
	var config Config
	if err := fileutil.DecodeJSON(data, &config); err != nil {
		return Config{}, fmt.Errorf("parse node configuration %s: %w", path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Config{}, err
	}
	paths := []*string{&config.DataDirectory, &config.KeyFile, &config.CertificateFile, &config.RegistryGenesisFile, &config.MarkerDirectory}
	if config.Witness != nil {
		paths = append(paths, &config.Witness.TrustFile, &config.Witness.StateDirectory)
	}
	for _, field := range paths {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(directory, *field)
		}
	}
	if err := config.validate(); err != nil {
		return Config{}, fmt.Errorf("node configuration %s: %w", path, err)
	}
	return config, nil
}

// validate reports every missing or out-of-range field.
func (c Config) validate() error {
	var problems []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	require(c.Version == ConfigVersion, "version is %d; this program reads version %d", c.Version, ConfigVersion)
	for _, field := range []struct{ name, value string }{
		{"name", c.Name}, {"listen_address", c.ListenAddress}, {"data_directory", c.DataDirectory},
		{"key_file", c.KeyFile}, {"certificate_file", c.CertificateFile}, {"registry_genesis_file", c.RegistryGenesisFile},
	} {
		require(field.value != "", "%s is required", field.name)
	}
	c = c.fillDefaults()
	for _, field := range []struct {
		name           string
		value, minimum Duration
	}{
		{"erasure_deadline", c.ErasureDeadline, Duration(time.Second)},
		{"scrub_interval", c.ScrubInterval, Duration(time.Second)},
	} {
		require(field.value >= field.minimum, "%s is %s; the minimum is %s",
			field.name, time.Duration(field.value), time.Duration(field.minimum))
	}
	require(c.MaxPendingBytes >= 4<<20, "max_pending_bytes is %d; the minimum is %d", c.MaxPendingBytes, 4<<20)
	require(c.BackgroundBytesPerSecond >= 0, "background_bytes_per_second is %d; it must not be negative", c.BackgroundBytesPerSecond)
	require(c.MaxLeaderStreams >= 0, "max_leader_streams is %d; it must not be negative", c.MaxLeaderStreams)
	require(c.EgressBytesPerSecond >= 0, "egress_bytes_per_second is %d; it must not be negative", c.EgressBytesPerSecond)
	require(c.BulkBytesPerSecond >= 0, "bulk_bytes_per_second is %d; it must not be negative", c.BulkBytesPerSecond)
	require(c.ReserveBytes >= 0, "reserve_bytes is %d; it must not be negative", c.ReserveBytes)
	require(!c.isInDataDirectory(c.MarkerDirectory),
		"marker_directory %s is inside data_directory %s; a restored image would restore the marker too", c.MarkerDirectory, c.DataDirectory)
	if witness := c.Witness; witness != nil {
		require(witness.TrustFile != "" && len(witness.Seeds) > 0 && witness.StateDirectory != "", "witness needs trust_file, seeds and state_directory")
		require(!c.isInDataDirectory(witness.StateDirectory),
			"witness.state_directory %s is inside data_directory %s; a replaced disk would make the witness accept any history", witness.StateDirectory, c.DataDirectory)
	}
	return errors.Join(problems...)
}

func (c Config) isInDataDirectory(path string) bool {
	relativePath, err := filepath.Rel(c.DataDirectory, path)
	return err == nil && filepath.IsLocal(relativePath)
}

// fillDefaults returns c with every zero optional field set to its default.
func (c Config) fillDefaults() Config {
	c.MarkerDirectory = cmp.Or(c.MarkerDirectory, DefaultMarkerDirectory)
	c.ErasureDeadline = cmp.Or(c.ErasureDeadline, Duration(DefaultErasureDeadline))
	c.ScrubInterval = cmp.Or(c.ScrubInterval, Duration(DefaultScrubInterval))
	c.MaxPendingBytes = cmp.Or(c.MaxPendingBytes, DefaultMaxPendingBytes)
	c.MaxReplayedRecords = cmp.Or(c.MaxReplayedRecords, DefaultMaxReplayedRecords)
	return c
}
