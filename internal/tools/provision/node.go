package provision

import (
	"cmp"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
)

// The files of a node's directory. Its configuration names them by relative paths, so the
// directory can be copied to the node's machine as it is.
const (
	NodeConfigFileName      = "node.json"
	NodeKeyFileName         = "node.key"
	NodeCertificateFileName = "node.crt"
	genesisFileName         = "registry.genesis"
	DataDirectoryName       = "data"
)

// NodeFiles is the content of a node's directory.
type NodeFiles struct {
	Spec            NodeSpec
	Signer          *entry.Signer
	CA              *CA
	RegistryGenesis []byte
	// SeedAddresses are nodes from which a node that joins later reads the registry.
	SeedAddresses []string
	// ConfigureNode, if set, may change the configuration before it is written.
	ConfigureNode func(*node.Config)
}

// Describe returns the node's entry in the registry.
func (files NodeFiles) Describe(number uint16) entry.Node {
	return entry.Node{
		Number: number, Name: files.Spec.Name, Address: files.Spec.Address,
		PublicKey: files.Signer.GetPublicKey(), FailureDomain: files.Spec.FailureDomain,
	}
}

// WriteKey creates directory with the node's key. It fails if directory has another key.
func (files NodeFiles) WriteKey(directory string) error {
	if err := fileutil.CreateDirectory(directory); err != nil {
		return err
	}
	if keyPath := filepath.Join(directory, NodeKeyFileName); isMissing(keyPath) {
		return client.SaveKey(keyPath, files.Signer)
	} else if saved, err := client.LoadKey(keyPath); err != nil {
		return err
	} else if saved.GetPublicKey() != files.Signer.GetPublicKey() {
		return entry.Errorf(entry.CodeAlreadyExists, "%s holds another key, so a concurrent command has written %s", keyPath, directory)
	}
	return nil
}

// Write fills directory. It changes nothing if that holds a key other than Signer's. The configuration is written last.
func (files NodeFiles) Write(directory string) error {
	if err := files.WriteKey(directory); err != nil {
		return err
	}
	if _, err := files.CA.IssueCertificate(filepath.Join(directory, NodeCertificateFileName), files.Describe(0), DefaultCertificateLifetime); err != nil {
		return err
	}
	if err := fileutil.WriteFile(filepath.Join(directory, genesisFileName), files.RegistryGenesis, 0o644); err != nil {
		return err
	}
	config := node.Config{
		Version:             node.ConfigVersion,
		Name:                files.Spec.Name,
		ListenAddress:       cmp.Or(files.Spec.ListenAddress, files.Spec.Address),
		MonitoringAddress:   files.Spec.MonitoringAddress,
		DataDirectory:       DataDirectoryName,
		KeyFile:             NodeKeyFileName,
		CertificateFile:     NodeCertificateFileName,
		RegistryGenesisFile: genesisFileName,
		SeedAddresses:       files.SeedAddresses,
	}
	if files.ConfigureNode != nil {
		files.ConfigureNode(&config)
	}
	return fileutil.WriteJSON(filepath.Join(directory, NodeConfigFileName), config, 0o644)
}
