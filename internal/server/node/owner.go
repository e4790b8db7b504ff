package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

const ownerFileName = "owner.json"

// owner names the node whose data a data directory holds.
type owner struct {
	Node       string     `json:"node"`
	RegistryID entry.Hash `json:"registry_id"`
	// Checksum distinguishes a damaged file from another node's.
	Checksum uint32 `json:"checksum"`
}

func newOwner(nodeName string, registryID entry.Hash) owner {
	return owner{nodeName, registryID, crc32.ChecksumIEEE(append(registryID[:], nodeName...))}
}

func getRegistryID(state *registry.State) entry.Hash {
	definition, _ := state.GetShard(state.GetName())
	return definition.ID
}

// checkOwner fails if the owner file of config.DataDirectory names another node, and changes no file.
// isRecorded is false if that file is missing or damaged.
func checkOwner(config Config, state *registry.State) (isRecorded bool, _ error) {
	content, err := os.ReadFile(filepath.Join(config.DataDirectory, ownerFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("open data_directory %s: %w", config.DataDirectory, err)
	}
	var stored owner
	isRecorded = json.Unmarshal(content, &stored) == nil && stored == newOwner(stored.Node, stored.RegistryID)
	switch {
	case isRecorded && stored.RegistryID != getRegistryID(state):
		return true, newWrongOwnerError(config, fmt.Sprintf("node %q of another cluster, with registry ID %s", stored.Node, stored.RegistryID))
	case isRecorded && stored.Node != config.Name:
		return true, newWrongOwnerError(config, fmt.Sprintf("node %q", stored.Node))
	}
	return isRecorded, nil
}

// recordOwner writes the owner file, unless it is intact.
func recordOwner(config Config, state *registry.State) error {
	if isRecorded, err := checkOwner(config, state); isRecorded || err != nil {
		return err
	}
	return fileutil.WriteJSON(filepath.Join(config.DataDirectory, ownerFileName), newOwner(config.Name, getRegistryID(state)), 0o600)
}

// newRecordOwnerCheck returns a raftlog.Options.CheckRecord that refuses another node's records. It covers
// a directory without an owner file, a log that was moved alone, and a removed node of the same name.
func newRecordOwnerCheck(config Config, state *registry.State) func([]byte) error {
	self, _ := state.FindNodeByName(config.Name)
	return func(record []byte) error {
		number := replica.GetRecordNode(record)
		if number == self.Number || number == 0 {
			return nil
		}
		if other, isListed := state.GetNode(number); isListed {
			return newWrongOwnerError(config, fmt.Sprintf("node %q", other.Name))
		}
		return newWrongOwnerError(config, fmt.Sprintf("node number %d", number))
	}
}

func newWrongOwnerError(config Config, actualOwner string) error {
	return entry.Errorf(entry.CodeInvalidArgument, "data_directory %s holds the data of %s, not of node %q; give each node its own directory, or an empty one",
		config.DataDirectory, actualOwner, config.Name)
}
