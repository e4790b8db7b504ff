package verifier

import (
	"cmp"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// FormatJourney is the Format of a JourneyFile.
const FormatJourney = "chainlog-journey"

// JourneyFile has the histories of a shipment and of its containers in the shards of several countries.
// Check it with custody.VerifyJourney, since only the custody rules tell which containers it must have.
type JourneyFile struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	Key     string `json:"key"`
	// Registries has the registry of each country that Shards name.
	Registries map[string]RegistryLog `json:"registries"`
	// Shards are in ascending order of name.
	Shards []JourneyShard `json:"shards"`
}

// NewJourneyFile returns the file of key in the current version, without shards.
func NewJourneyFile(key string) *JourneyFile {
	return &JourneyFile{Format: FormatJourney, Version: fileVersion, Key: key, Registries: map[string]RegistryLog{}}
}

// JourneyShard is all that a JourneyFile proves into one head.
type JourneyShard struct {
	Shard entry.ShardName `json:"shard"`
	Head  proof.Head      `json:"head"`
	// LastLeaf dates Head.
	LastLeaf TimestampProof `json:"last_leaf"`
	// Histories have distinct keys.
	Histories []JourneyHistory `json:"histories"`
	// Splits and Epochs are set for a country's shard. They decide which of its holds a port's release lifts.
	Splits *KindHistory `json:"splits,omitempty"`
	Epochs *KindHistory `json:"epochs,omitempty"`
	// ImportEnd is a port's last inherit entry. That decision can need it if the country's shard has an epoch.
	ImportEnd *ProvedRecord `json:"import_end,omitempty"`
}

// JourneyHistory has the fields of a HistoryFile with the same names.
type JourneyHistory struct {
	Keys             []KeyHistory   `json:"keys"`
	Records          []ProvedRecord `json:"records"`
	AuthorityRecords []ProvedRecord `json:"authority_records"`
}

// KindHistory is all entries of one kind up to a head.
type KindHistory struct {
	Lists   []SignedRange  `json:"lists"`
	Records []ProvedRecord `json:"records"`
}

// TimestampProof shows the log time of a head's last entry. It has the inputs of that entry's chain hash, and none of its content.
type TimestampProof struct {
	Timestamp         int64      `json:"timestamp"`
	PreviousChainHash entry.Hash `json:"previous_chain_hash"`
	Digest            entry.Hash `json:"digest"`
	// Signatures has the public key and the signature of each signer, in the entry's order.
	Signatures    []byte       `json:"signatures"`
	InclusionPath []entry.Hash `json:"inclusion_path"`
}

// NewTimestampProof returns the proof of the timestamp of record, which is the last in its head.
func NewTimestampProof(shardID entry.Hash, record ProvedRecord) TimestampProof {
	prepared := &Prepare(shardID, [][]byte{record.Data})[0]
	signatures := []byte{}
	for _, signature := range prepared.Entry.Signatures {
		signatures = append(append(signatures, signature.PublicKey[:]...), signature.Value[:]...)
	}
	return TimestampProof{record.Timestamp, record.PreviousChainHash, prepared.Digest, signatures, append([]entry.Hash{}, record.InclusionPath...)}
}

func (p *TimestampProof) verifyInclusion(head proof.Head) error {
	const keySize, signatureSize = len(entry.PublicKey{}), len(entry.Signature{}.Value)
	if len(p.Signatures)%(keySize+signatureSize) != 0 {
		return newProofError("signatures of last_leaf have %d bytes, expected a multiple of %d", len(p.Signatures), keySize+signatureSize)
	}
	var signatures []entry.Signature
	for encoded := range slices.Chunk(p.Signatures, keySize+signatureSize) {
		signatures = append(signatures, entry.Signature{PublicKey: entry.PublicKey(encoded), Value: [signatureSize]byte(encoded[keySize:])})
	}
	chainHash := entry.ComputeChainHash(p.PreviousChainHash, head.Size, p.Timestamp, p.Digest, signatures)
	return proof.CheckInclusion(p.InclusionPath, head.Size, chainHash, head.Size, head.Root)
}

// ProvedShard is what a valid JourneyShard shows.
type ProvedShard struct {
	Name entry.ShardName
	ID   entry.Hash
	// Size and Timestamp are the position and the log time of the head's last entry.
	Size      uint64
	Timestamp int64
	Registry  *Registry
	// Keys maps the hash of each key whose history is proved to that key.
	Keys map[entry.KeyHash]string
	// Events and Tombstones are those of Keys, in the log's order.
	Events     []HistoryEvent
	Tombstones []*ProvedEntry
	// Witnesses are the names of the witnesses that cosigned the head.
	Witnesses      []string
	Splits, Epochs []Record
	ImportEnd      *entry.InheritEnd
}

// VerifyShards checks each of the file's shards, and that it has all that trust.JourneyShards requires. It does not check which keys they have.
func (f *JourneyFile) VerifyShards(trust Trust) ([]*ProvedShard, error) {
	if f.Format != FormatJourney || f.Version != fileVersion {
		return nil, entry.Errorf(entry.CodeUnsupportedVersion, "file is %.80q version %d, expected %q version %d", f.Format, f.Version, FormatJourney, fileVersion)
	}
	states := map[string]*Registry{}
	var shards []*ProvedShard
	for index := range f.Shards {
		name := f.Shards[index].Shard
		if !name.IsValid() || name.IsRegistry() || index > 0 && name <= f.Shards[index-1].Shard {
			return nil, newProofError("shard %.80q is no shard of events, or is out of order", name)
		}
		var err error
		country := name.GetCountry()
		if registryLog := f.Registries[country]; states[country] == nil {
			if states[country], err = registryLog.Verify(country, trust); err != nil {
				return nil, err
			}
		}
		shard, err := f.Shards[index].verifyShard(states[country], trust)
		if err != nil {
			return nil, entry.Errorf(entry.GetCode(err), "shard %s: %s", name, entry.AsError(err).Message)
		}
		shards = append(shards, shard)
	}
	if len(shards) == 0 || len(states) != len(f.Registries) {
		return nil, newProofError("journey is incomplete: it has %d registries, but shards of %d countries", len(f.Registries), len(states))
	}
	return shards, checkShardCoverage(shards, states, trust.JourneyShards)
}

// checkShardCoverage requires the shards of patterns, or without any those of all states, and the predecessor of each port.
func checkShardCoverage(shards []*ProvedShard, states map[string]*Registry, patterns []string) error {
	shardsByName := map[entry.ShardName]*ProvedShard{}
	for _, shard := range shards {
		shardsByName[shard.Name] = shard
	}
	if len(patterns) == 0 {
		for country := range states {
			patterns = append(patterns, country+"/*")
		}
	}
	var missing []entry.ShardName
	for _, pattern := range patterns {
		required := []entry.ShardName{entry.ShardName(pattern)}
		if country, isWildcard := strings.CutSuffix(pattern, "/*"); isWildcard && states[country] != nil {
			required = states[country].ListDataShards()
		}
		missing = append(missing, slices.DeleteFunc(required, func(name entry.ShardName) bool { return shardsByName[name] != nil })...)
	}
	if slices.Sort(missing); len(missing) != 0 {
		return newProofError("journey is incomplete: it lacks the shards %v; 'chainlog verify --shards' names those to require", slices.Compact(missing))
	}
	for _, shard := range shards {
		if err := shard.checkSplits(shardsByName); err != nil {
			return err
		}
	}
	return nil
}

// checkSplits fails if the registry or the head of a country's shard precedes a port that the file shows.
func (s *ProvedShard) checkSplits(shardsByName map[entry.ShardName]*ProvedShard) error {
	for _, split := range s.Splits {
		if _, found := s.Registry.GetShard(split.Entry.Split.Port); !found {
			return newProofError("journey is incomplete: its registry lacks the port %s, whose split is at position %d of %s", split.Entry.Split.Port, split.Position, s.Name)
		}
	}
	name, hasPredecessor := s.Registry.FindPredecessor(s.Name)
	if !hasPredecessor {
		return nil
	} else if shardsByName[name] == nil {
		return newProofError("journey is incomplete: it lacks shard %s, which took the earlier events of %s", name, s.Name)
	}
	isOwnSplit := func(split Record) bool { return split.Entry.Split.PortID == s.ID }
	if port, _ := s.Registry.GetShard(s.Name); port.Inherits && !slices.ContainsFunc(shardsByName[name].Splits, isOwnSplit) {
		return newProofError("journey is incomplete: its head of %s precedes the split of %s", name, s.Name)
	}
	return nil
}

func (s *JourneyShard) verifyShard(state *Registry, trust Trust) (_ *ProvedShard, err error) {
	if err := state.VerifyHead(s.Shard, s.Head); err != nil {
		return nil, newProofError("%v", err)
	}
	definition, _ := state.GetShard(s.Shard)
	shard := &ProvedShard{Name: s.Shard, ID: definition.ID, Size: s.Head.Size, Timestamp: s.LastLeaf.Timestamp, Registry: state, Keys: map[entry.KeyHash]string{}}
	if shard.Witnesses, err = trust.VerifyCosignatures(s.Head, state); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.LastLeaf.verifyInclusion(s.Head), s.verifyHistories(shard)); err != nil {
		return nil, err
	}
	if shard.Splits, err = s.verifyKind(shard, entry.KindSplit, s.Splits); err != nil {
		return nil, err
	}
	if shard.Epochs, err = s.verifyKind(shard, entry.KindEpoch, s.Epochs); err != nil || s.ImportEnd == nil {
		return shard, err
	}
	prepared, _, err := VerifyRecord(shard.ID, *s.ImportEnd, s.Head)
	if err != nil {
		return nil, err
	} else if prepared.Entry.Inherit == nil || prepared.Entry.Inherit.End == nil {
		return nil, newProofError("import_end at position %d is not the last inherit entry", s.ImportEnd.Position)
	}
	shard.ImportEnd = prepared.Entry.Inherit.End
	return shard, nil
}

// verifyHistories sets the keys, events and tombstones of shard.
func (s *JourneyShard) verifyHistories(shard *ProvedShard) error {
	var result HistoryResult
	for _, history := range s.Histories {
		file := HistoryFile{FileHeader: FileHeader{Shard: s.Shard}, Head: s.Head, Keys: history.Keys, Records: history.Records, AuthorityRecords: history.AuthorityRecords}
		if err := file.verifyEvents(shard.Registry, &result); err != nil {
			return err
		}
		for _, key := range history.Keys {
			if len(key.Key) == 0 || shard.Keys[key.KeyHash] != "" {
				return newProofError("the history of key hash %s omits its content, or is repeated", key.KeyHash)
			}
			shard.Keys[key.KeyHash] = string(key.Key)
		}
	}
	shard.Events = slices.SortedFunc(slices.Values(result.Events), func(a, b HistoryEvent) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Index, b.Index))
	})
	slices.SortFunc(result.Tombstones, func(a, b *ProvedEntry) int { return cmp.Compare(a.Position, b.Position) })
	shard.Tombstones = slices.CompactFunc(result.Tombstones, func(a, b *ProvedEntry) bool { return a.Position == b.Position })
	return nil
}

// verifyKind returns the records of history, which a country's shard must have and a port must not.
func (s *JourneyShard) verifyKind(shard *ProvedShard, kind entry.Kind, history *KindHistory) (records []Record, _ error) {
	if s.Shard.IsPort() != (history == nil) {
		return nil, newProofError("expected the %s entries exactly for a country's shard", kind)
	} else if history == nil {
		return nil, nil
	}
	definition, _ := shard.Registry.GetShard(s.Shard)
	var positions []uint64
	for _, list := range history.Lists {
		positions = append(positions, list.Positions...)
	}
	if err := cmp.Or(verifyRanges(shard.Registry, definition, s.Head, proof.Selector{Kind: kind}, history.Lists), checkRecordPositions(history.Records, positions)); err != nil {
		return nil, err
	}
	for _, record := range history.Records {
		prepared, _, err := VerifyRecord(shard.ID, record, s.Head)
		if err != nil {
			return nil, err
		} else if prepared.Entry.Kind != kind {
			return nil, newProofError("position %d holds a %s entry, expected %s", record.Position, prepared.Entry.Kind, kind)
		}
		records = append(records, Record{Record: record.Record, Entry: &prepared.Entry})
	}
	return records, nil
}
