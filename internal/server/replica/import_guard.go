package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// ImportGuard keeps a faulty replica from opening a port under a head that the country's shard never signed. That check
// needs the node's copy of the registry, so it cannot be part of a verdict. It precedes the Raft log instead: a copy that
// lags only delays the entry, since its sender repeats it.
type ImportGuard interface {
	// IsImportPending reports whether the shard can still accept an inherit entry.
	IsImportPending() bool
	// CheckInheritedHead checks the signatures in the start of an import.
	CheckInheritedHead(start *entry.InheritStart) error
}

func (r *Replica) isGuardingImport() bool {
	return r.config.ImportGuard != nil && r.config.ImportGuard.IsImportPending()
}

// checkAppendedHeads applies Config.ImportGuard to the proposals among entries.
func (r *Replica) checkAppendedHeads(entries []*raftpb.Entry) error {
	if !r.isGuardingImport() {
		return nil
	}
	for _, e := range slices.DeleteFunc(slices.Clone(entries), func(e *raftpb.Entry) bool { return !isProposal(e) }) {
		d := newDecoder(e.GetData())
		_, _, entryCount := d.readProposalHeader()
		if err := r.checkInheritedHeads(&d.Reader, entryCount); err != nil {
			return err
		}
	}
	return nil
}

// checkForwardedHeads applies Config.ImportGuard to a follower's bundle.
func (r *Replica) checkForwardedHeads(b *bundle) error {
	if !r.isGuardingImport() {
		return nil
	}
	return r.checkInheritedHeads(new(codec.NewReader(b.data)), b.entryCount)
}

func (r *Replica) checkInheritedHeads(encodings *codec.Reader, entryCount int) error {
	for range entryCount {
		if decoded, err := entry.Decode(encodings.ReadBytes()); err == nil && decoded.Inherit != nil && decoded.Inherit.Start != nil {
			if err := r.config.ImportGuard.CheckInheritedHead(decoded.Inherit.Start); err != nil {
				return err
			}
		}
	}
	return nil
}
