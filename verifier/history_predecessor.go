package verifier

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// PredecessorHistory is the history of a port's keys in its country's shard, which took the port's earlier
// events. Its first four fields are those of a HistoryFile.
type PredecessorHistory struct {
	Head             proof.Head     `json:"head"`
	Keys             []KeyHistory   `json:"keys"`
	Records          []ProvedRecord `json:"records"`
	AuthorityRecords []ProvedRecord `json:"authority_records"`
	// Split shows that Head is not older than the port. It is nil only for a port that was opened without one.
	Split *ProvedRecord `json:"split,omitempty"`
}

// Coverage says whether a valid HistoryFile has all events of its keys, or else why some may be missing.
type Coverage string

// The values of Coverage.
const (
	CoverageComplete Coverage = "complete"
	// CoveragePortOnly means that the file lacks the port's predecessor. Only Trust.AllowPortOnly accepts it.
	CoveragePortOnly Coverage = "port_only"
	// CoverageUnordered means that the port has no split, so the predecessor's head may be older than the port.
	CoverageUnordered Coverage = "unordered"
	// CoverageUnlinkedKeys means that the file omits content, so its two shards' key hashes may be those of different
	// keys. It is complete for a reader who compares both with the keys.
	CoverageUnlinkedKeys Coverage = "unlinked_keys"
)

// ListParts returns one file without a predecessor for each shard of f, the predecessor's first.
func (f *HistoryFile) ListParts() []*HistoryFile {
	own, earlier := *f, f.Predecessor
	if own.Predecessor = nil; earlier == nil {
		return []*HistoryFile{&own}
	}
	header := f.FileHeader
	header.Shard = entry.ShardName(f.Shard.GetCountry())
	return []*HistoryFile{{FileHeader: header, Head: earlier.Head, Keys: earlier.Keys, Records: earlier.Records, AuthorityRecords: earlier.AuthorityRecords}, &own}
}

// verifyCoverage checks the predecessor's head, and what ties the predecessor to the port.
func (f *HistoryFile) verifyCoverage(state *Registry, trust Trust) (Coverage, error) {
	name, hasPredecessor := state.FindPredecessor(f.Shard)
	switch {
	case !hasPredecessor && f.Predecessor != nil:
		return "", newProofError("file has a predecessor, but %s has none", f.Shard)
	case !hasPredecessor:
		return CoverageComplete, nil
	case f.Predecessor == nil && trust.AllowPortOnly:
		return CoveragePortOnly, nil
	case f.Predecessor == nil:
		return "", newProofError("history of %s is incomplete: it lacks shard %s, which took the port's earlier events; 'chainlog verify --port-only' checks the rest", f.Shard, name)
	}
	if err := state.VerifyHead(name, f.Predecessor.Head); err != nil {
		return "", newProofError("%v", err)
	}
	port, _ := state.GetShard(f.Shard)
	country, _ := state.GetShard(name)
	if err := f.checkPredecessorKeys(); err != nil {
		return "", err
	}
	if f.Predecessor.Split == nil {
		if port.Inherits {
			return "", newProofError("history of %s is incomplete: it lacks the port's split in %s", f.Shard, name)
		}
		return CoverageUnordered, nil
	}
	prepared, _, err := VerifyRecord(country.ID, *f.Predecessor.Split, f.Predecessor.Head)
	if err != nil {
		return "", err
	}
	if split := prepared.Entry.Split; split == nil || *split != (entry.Split{Port: port.Name, PortID: port.ID}) {
		return "", newProofError("position %d of %s is not the split of %s", f.Predecessor.Split.Position, name, f.Shard)
	}
	if slices.ContainsFunc(f.Keys, func(key KeyHistory) bool { return key.Key == nil }) {
		return CoverageUnlinkedKeys, nil
	}
	return CoverageComplete, nil
}

func (f *HistoryFile) checkPredecessorKeys() error {
	listKeys := func(histories []KeyHistory) (keys []string) {
		for _, history := range histories {
			keys = append(keys, string(history.Key))
		}
		slices.Sort(keys)
		return keys
	}
	if !slices.Equal(listKeys(f.Keys), listKeys(f.Predecessor.Keys)) {
		return newProofError("history of %s has other keys than its predecessor", f.Shard)
	}
	return nil
}
