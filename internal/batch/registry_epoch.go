package batch

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// RegistryHistory is a registry that was verified from its genesis up to Head.
type RegistryHistory struct {
	State   *verifier.Verifier
	Head    proof.Head
	Batches []Verified
}

// ReadLaterRegistry verifies the registry up to head, which contradicts a reader's copy, from its genesis. current
// and roots are that copy's configuration and root keys. It returns the history if that replaces the copy, and nil
// if the copy's epoch has abandoned it. If neither holds, the error has entry.CodeForkDetected.
func (r Reader) ReadLaterRegistry(ctx context.Context, current *verifier.Registry, roots entry.Roots, head proof.Head, trustedSets []entry.Hash) (*RegistryHistory, error) {
	other := &RegistryHistory{State: verifier.New(r.ShardID), Head: head}
	var err error
	if other.Batches, err = r.ReadRegistry(ctx, other.State, head, append(current.ListSetDigests(), trustedSets...)); err != nil {
		return nil, err
	}
	if isLater, err := other.replacesCopy(current, roots); !isLater {
		return nil, err
	}
	return other, nil
}

// replacesCopy decides between h and a copy that contradicts it. Any keys that were once valid can append an epoch
// to an old prefix, so only those that the copy still accepts can replace it.
func (h *RegistryHistory) replacesCopy(current *verifier.Registry, roots entry.Roots) (bool, error) {
	other := h.State.GetRegistry()
	switch {
	case other.GetEpochNumber() < current.GetEpochNumber():
		return false, nil
	case other.GetEpochNumber() == current.GetEpochNumber():
		return false, entry.Errorf(entry.CodeForkDetected, "a majority of the replicas of %s signed a head of size %d that contradicts this copy, and both histories have epoch %d",
			current.GetName(), h.Head.Size, current.GetEpochNumber())
	case !current.IsSignedByOpenSet(h.Head) && !h.isEpochEndorsedBy(current, roots):
		return false, entry.Errorf(entry.CodeForkDetected, "epoch %[2]d of %[1]s is signed by no majority of this copy's replicas; if that recovery is genuine, have this copy's root keys sign `chainlog shard endorse %[1]s`",
			current.GetName(), other.GetEpochNumber())
	}
	return true, nil
}

// isEpochEndorsedBy reports whether roots, or an open set of current, signed an endorsement after an epoch above current's. A reader
// could adopt the history up to there, and then continue it through any later epoch. Unlike
// the root keys' other entries, an endorsement names the history, so it cannot be replayed on another.
func (h *RegistryHistory) isEpochEndorsedBy(current *verifier.Registry, roots entry.Roots) bool {
	var epochNumber uint64
	for _, verified := range h.Batches {
		for _, record := range verified.records {
			switch e := record.Entry; {
			case record.Rejected != nil:
			case e.Kind == entry.KindEpoch:
				epochNumber = e.Epoch.Number
			case e.Kind == entry.KindConfigure && epochNumber > current.GetEpochNumber() && isEndorsementBy(e, current, roots):
				return true
			}
		}
	}
	return false
}

func isEndorsementBy(e *entry.Entry, current *verifier.Registry, roots entry.Roots) bool {
	endorsement, isEndorsement := e.Configure.Changes[0].(entry.EndorseRegistry)
	if !isEndorsement {
		return false
	}
	if head, err := proof.ParseHead(endorsement.Head); err == nil && current.IsSignedByOpenSet(head) {
		return true
	}
	signatures := slices.DeleteFunc(slices.Clone(e.Signatures), func(signature entry.Signature) bool { return !slices.Contains(roots.Keys, signature.PublicKey) })
	return e.Grant == entry.RootGrant && len(signatures) >= roots.Threshold
}
