package node

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
)

// ConfigVersion is the version of the configuration file format.
const ConfigVersion = 1

// Defaults of the optional Config fields.
const (
	DefaultErasureDeadline    = staleness.DefaultErasureDeadline
	DefaultLocalHistoryBytes  = 2 << 30
	DefaultMaxPendingBytes    = 256 << 20
	DefaultMaxReplayedRecords = 4 << 20
	DefaultRoundInterval      = 3 * time.Millisecond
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
	// TrustedReplicaSets is as in a trust file. It lets a node restore or fetch a registry that an earlier release moved.
	TrustedReplicaSets []entry.Hash `json:"trusted_replica_sets,omitempty"`
	// MarkerDirectory holds the marker that shows, after a process restart, that DataDirectory is
	// current. It shows that only on a tmpfs that does not hold DataDirectory, and during one boot.
	MarkerDirectory string `json:"marker_directory,omitempty"`
	// TrustDiskAfterReboot lets replicas vote after a reboot without first hearing from their
	// peers, so a shard resumes with a bare majority. It is off because a disk restored from an
	// old image could then elect a leader that lacks acknowledged entries. Enable it only where
	// disks are never restored in place. See journal/bugs/restart-rule.md.
	TrustDiskAfterReboot bool `json:"trust_disk_after_reboot,omitempty"`
	// MonitoringAddress is the host:port of the plain HTTP listener for /metrics, /livez and
	// /readyz. Empty disables the listener.
	MonitoringAddress string `json:"monitoring_address,omitempty"`
	// TolerateStalls lets admission queue enough to cover the stalls of machines that lose their CPU, which raises their
	// throughput in an overload by half. It is off because the packet loss of a full link counts as stalls too, and then delays
	// live appends by seconds. Set it where links have spare capacity (journal/decisions/overload.md).
	TolerateStalls bool `json:"tolerate_stalls,omitempty"`
	// EnableProfiling adds /debug/pprof/ to the monitoring listener. It is off because that
	// listener has no authentication; enable it to diagnose CPU or memory use.
	EnableProfiling bool `json:"enable_profiling,omitempty"`
	// InitialLogAge backdates each new shard up to its first requested checkpoint, so that benchmarks can measure old
	// shards. It is off because it falsifies log time; set it only in a temporary cluster. See journal/decisions/queries-of-old-shards.md.
	InitialLogAge Duration `json:"initial_log_age,omitempty"`
	// ErasureDeadline is the longest time that erased content stays on this node.
	ErasureDeadline Duration `json:"erasure_deadline,omitempty"`
	// MaxStaleness is how long a replica serves content that no majority has confirmed. The node
	// reloads it while it runs.
	MaxStaleness Duration `json:"max_staleness,omitempty"`
	// ScrubInterval is the time between two background checks of each shard's segments.
	ScrubInterval Duration `json:"scrub_interval,omitempty"`
	// RoundInterval is the shortest period at which a node under load admits appends, to share their
	// wakeups, packets and syncs. A negative value turns that off, which trades CPU for latency (journal/decisions/append-path.md).
	RoundInterval Duration `json:"round_interval,omitempty"`
	// MaxPendingBytes bounds the memory of appends that have no result yet.
	MaxPendingBytes int64 `json:"max_pending_bytes,omitempty"`
	// MaxLeaderStreams is the number of append streams above which a node spreads writers over the
	// other replicas. Below half of it, a leader attracts them.
	MaxLeaderStreams int `json:"max_leader_streams,omitempty"`
	// BackgroundBytesPerSecond limits the disk I/O of compaction, scrubbing and backfill. Zero
	// selects the default of the storage package.
	BackgroundBytesPerSecond int64 `json:"background_bytes_per_second,omitempty"`
	// EgressBytesPerSecond is the budget for each shard's subscribers, above which they get stripes
	// or are redirected to relays. Zero selects feed.DefaultEgressBytesPerSecond.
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
	// ObjectStore is the file:// or s3:// URL of the store that all nodes of the country share. Without
	// one, the whole history stays in DataDirectory.
	ObjectStore string `json:"object_store,omitempty"`
	// SecondObjectStore is the URL of a store that gets a copy of every object.
	SecondObjectStore string `json:"second_object_store,omitempty"`
	// LocalHistoryBytes is the most sealed history that a node with an ObjectStore keeps, over all its shards.
	LocalHistoryBytes int64 `json:"local_history_bytes,omitempty"`
	// Witness makes the node a witness for other countries.
	Witness *WitnessConfig `json:"witness,omitempty"`

	// path is the file that LoadConfig read, or empty.
	path string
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

// MaxInitialLogAge keeps log time after the Unix epoch.
const MaxInitialLogAge = 30 * 365 * 24 * time.Hour

// Duration is a time.Duration that JSON encodes as a string such as "1h30m".
type Duration = client.Duration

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
	config.path = filepath.Join(directory, filepath.Base(path))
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
	_, err := c.openObjectStore()
	// The machine that writes a configuration needs no key.
	require(err == nil || errors.Is(err, objectstore.ErrNoKey), "object_store: %v", err)
	require(c.SecondObjectStore == "" || c.ObjectStore != "" && c.ObjectStore != c.SecondObjectStore && objectstore.IsReadOnly(c.ObjectStore) == objectstore.IsReadOnly(c.SecondObjectStore),
		"second_object_store needs an object_store with another URL; access=read-only must be in both or in neither")
	require(c.LocalHistoryBytes == 0 || c.LocalHistoryBytes > 0 && c.ObjectStore != "", "local_history_bytes is %d; it must be positive, and needs object_store", c.LocalHistoryBytes)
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
	if age := time.Duration(c.InitialLogAge); age < 0 || age > MaxInitialLogAge {
		problems = append(problems, fmt.Errorf("initial_log_age is %s; expected 0 to %s", age, MaxInitialLogAge))
	}
	problems = append(problems, staleness.ValidateLimit("max_staleness", time.Duration(c.MaxStaleness)))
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
	c.RoundInterval = cmp.Or(c.RoundInterval, Duration(DefaultRoundInterval))
	c.ScrubInterval = cmp.Or(c.ScrubInterval, Duration(DefaultScrubInterval))
	c.LocalHistoryBytes = cmp.Or(c.LocalHistoryBytes, DefaultLocalHistoryBytes)
	c.MaxPendingBytes = cmp.Or(c.MaxPendingBytes, DefaultMaxPendingBytes)
	c.MaxReplayedRecords = cmp.Or(c.MaxReplayedRecords, DefaultMaxReplayedRecords)
	return c
}

const defaultMaxLeaderStreams = 256
