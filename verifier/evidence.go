package verifier

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// The values of FileHeader.Format.
const (
	FormatProof  = "chainlog-proof"
	FormatFork   = "chainlog-fork"
	FormatExport = "chainlog-export"
)

// A file's version is the feature level of its registry, so that a program below that level refuses the file and does
// not call its records forged. Earlier releases wrote initialFileVersion at every level.
const initialFileVersion = 1

// Trust is everything that an offline check takes on trust.
type Trust struct {
	// RegistryIDs has each country's registry shard ID, from the trust file.
	RegistryIDs map[string]entry.Hash
	// ReplicaSets are the digests of the registries' replica sets that need no endorsement, from the trust file.
	ReplicaSets []entry.Hash
	// WitnessPolicy applies to the shard's head. Without Witnesses it uses the registry's.
	WitnessPolicy proof.WitnessPolicy
	// AllowPortOnly accepts a port's HistoryFile that lacks the earlier events in its country's shard.
	AllowPortOnly bool
	// AllowUnprovedSigner accepts the proof of a revoke_key entry that lacks its signer's authority, as earlier releases
	// wrote it. The file's registry must be below feature level 3.
	AllowUnprovedSigner bool
}

// VerifyCosignatures applies the witness policy to head and returns the cosigners' names.
func (t Trust) VerifyCosignatures(head proof.Head, state *Registry) ([]string, error) {
	policy := t.WitnessPolicy
	if len(policy.Witnesses) == 0 {
		policy.Witnesses = state.ListWitnesses()
	}
	return proof.VerifyCosignatures(head, policy)
}

// RegistryLog is a registry's records from its genesis to a signed head.
type RegistryLog struct {
	Records []entry.Record `json:"records"`
	Head    proof.Head     `json:"head"`
}

// Verify replays the records from the genesis that trust pins for country, checks the head against
// the result, and returns the registry's state.
func (l *RegistryLog) Verify(country string, trust Trust) (*Registry, error) {
	registryID, found := trust.RegistryIDs[country]
	if !found {
		return nil, entry.Errorf(entry.CodeUnknownCountry, "trust file has no country %.80q", country)
	}
	v := New(registryID)
	prepared := PrepareRecords(registryID, l.Records)
	for i, record := range l.Records {
		if v.Apply(&prepared[i], record.Timestamp).Position != record.Position {
			return nil, newProofError("registry record %d has position %d", i+1, record.Position)
		}
	}
	if v.registry == nil || v.registry.GetCountry() != country {
		return nil, newProofError("registry does not start with the genesis %s that the trust file pins for %s", registryID, country)
	}
	if v.chain.CheckHead(l.Head, nil) != nil {
		return nil, newProofError("registry's %d records do not match its head of size %d", len(l.Records), l.Head.Size)
	}
	return v.registry, v.registry.VerifyOwnHead(l.Head, trust.ReplicaSets)
}

// findFeatureLevel returns the highest level that a record sets. It verifies nothing.
func (l *RegistryLog) findFeatureLevel() entry.FeatureLevel {
	level := entry.FeatureLevelInitial
	for _, record := range l.Records {
		var changes []entry.Change
		switch decoded, err := entry.Decode(record.Data); {
		case err != nil:
		case decoded.Kind == entry.KindGenesis:
			changes = decoded.Genesis.Changes
		case decoded.Kind == entry.KindConfigure:
			changes = decoded.Configure.Changes
		}
		for _, change := range changes {
			if change, setsLevel := change.(entry.SetFeatureLevel); setsLevel {
				level = max(level, change.Level)
			}
		}
	}
	return level
}

// FileHeader starts every proof file, fork file and export manifest.
type FileHeader struct {
	Format   string          `json:"format"`
	Version  int             `json:"version"`
	Shard    entry.ShardName `json:"shard"`
	Registry RegistryLog     `json:"registry"`
}

// NewFileHeader returns the header of a file whose version is the feature level of registryLog.
func NewFileHeader(format string, shard entry.ShardName, registryLog RegistryLog) FileHeader {
	return FileHeader{Format: format, Version: int(registryLog.findFeatureLevel()), Shard: shard, Registry: registryLog}
}

// VerifyHeader checks the format, the version and the registry, and that heads belong to the shard
// and have a majority. It returns the registry's state.
func (h *FileHeader) VerifyHeader(format string, trust Trust, heads ...proof.Head) (*Registry, error) {
	return h.verifyHeaderWith((*Registry).VerifyHead, format, trust, heads...)
}

func (h *FileHeader) verifyHeaderWith(verifyHead func(*Registry, entry.ShardName, proof.Head) error, format string, trust Trust, heads ...proof.Head) (*Registry, error) {
	if h.Format != format {
		return nil, entry.Errorf(entry.CodeUnsupportedVersion, "file has format %.80q, expected %q", h.Format, format)
	}
	if err := checkFileVersion(h.Version); err != nil {
		return nil, err
	}
	if level := h.Registry.findFeatureLevel(); h.Version != initialFileVersion && h.Version != int(level) {
		return nil, newProofError("file has version %d, but its registry is at feature level %d", h.Version, level)
	}
	if len(heads) > 0 {
		if name, _, err := proof.ParseOrigin(heads[0].Origin); err != nil || name != h.Shard {
			return nil, newProofError("file names shard %.80q, but its head has origin %.200q", h.Shard, heads[0].Origin)
		}
	}
	state, err := h.Registry.Verify(h.Shard.GetCountry(), trust)
	if err != nil {
		return nil, err
	}
	for _, head := range heads {
		if err := verifyHead(state, h.Shard, head); err != nil {
			return nil, newProofError("%v", err)
		}
	}
	return state, nil
}

func checkFileVersion(version int) error {
	if version < initialFileVersion || version > int(entry.LatestFeatureLevel) {
		return entry.Errorf(entry.CodeUnsupportedVersion, "file has version %d; this program reads versions %d to %d", version, initialFileVersion, entry.LatestFeatureLevel)
	}
	return nil
}

// DecodeFile decodes the JSON of a *ProofFile, a *ForkFile or an export manifest into file. Unlike
// json.Unmarshal it refuses unknown, missing and duplicate members and values that are not canonical, so that
// no alteration of a file goes unnoticed.
func DecodeFile(data []byte, file any) error {
	// A later version may have other members.
	var header struct {
		Version int `json:"version"`
	}
	if json.Unmarshal(data, &header) == nil && header.Version > initialFileVersion {
		if err := checkFileVersion(header.Version); err != nil {
			return err
		}
	}
	if err := json.Unmarshal(data, file); err != nil {
		return newProofError("file does not decode: %v", err)
	}
	canonical, err := json.Marshal(file)
	if err != nil || !reflect.DeepEqual(decodeGenericJSON(data), decodeGenericJSON(canonical)) {
		return newProofError("file has an unknown or missing member, or a value that is not in canonical form")
	}
	return checkValues(data, false)
}

// CheckUniqueMembers fails if an object in data, which is valid JSON, has two members whose names differ at
// most in case. Parsers disagree on which of them counts.
func CheckUniqueMembers(data []byte) error { return checkValues(data, true) }

func checkValues(data []byte, allowsNull bool) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return checkNextValue(decoder, allowsNull)
}

func checkNextValue(decoder *json.Decoder, allowsNull bool) error {
	opening, err := decoder.Token()
	if opening == nil && err == nil && !allowsNull {
		return newProofError("a value is null; expected [] for an empty list")
	} else if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	for names := map[string]bool{}; decoder.More(); {
		if opening == json.Delim('{') {
			token, _ := decoder.Token() // The member's value reports a syntax error.
			name, _ := token.(string)
			folded := strings.ToLower(strings.ToUpper(name))
			if names[folded] {
				return newProofError("an object has the duplicate member %.80q", name)
			}
			names[folded] = true
		}
		if err := checkNextValue(decoder, allowsNull); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// decodeGenericJSON decodes valid JSON without rounding its numbers.
func decodeGenericJSON(data []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	_ = decoder.Decode(&value) // Both inputs of DecodeFile are known to be valid.
	return value
}

// ForkFile is portable evidence that a majority of a shard's replicas signed two histories.
type ForkFile struct {
	FileHeader
	proof.ForkEvidence
}

// NewForkFile returns the file for evidence of a fork in shard.
func NewForkFile(shard entry.ShardName, registryLog RegistryLog, evidence proof.ForkEvidence) *ForkFile {
	evidence.ConsistencyPath = append([]entry.Hash{}, evidence.ConsistencyPath...) // JSON [] and not null
	return &ForkFile{FileHeader: NewFileHeader(FormatFork, shard, registryLog), ForkEvidence: evidence}
}

// Verify checks that both heads have a majority and that they conflict. It returns the names of the
// current nodes that signed both.
func (f *ForkFile) Verify(trust Trust) ([]string, error) {
	state, err := f.verifyHeaderWith((*Registry).VerifyKeptHead, FormatFork, trust, f.First, f.Second)
	if err != nil {
		return nil, err
	}
	if err := f.Check(); err != nil {
		return nil, err
	}
	var names []string
	for _, node := range state.ListNodes() {
		if f.First.IsSignedBy(node.PublicKey) && f.Second.IsSignedBy(node.PublicKey) {
			names = append(names, node.Name)
		}
	}
	return names, nil
}

func newProofError(format string, arguments ...any) error {
	return entry.Errorf(entry.CodeInvalidProof, format, arguments...)
}
