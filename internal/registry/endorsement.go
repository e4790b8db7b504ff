package registry

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// Any key that ever had the configure permission can branch a registry, add a replica set of its own and
// sign the branch with it. So the registry's own sets count only once a trusted party has signed a log that
// lists them. Sets are identified by their keys.

const tagReplicaSet = "CL1R"

// endorsement states that the registry's first setCount replica sets are genuine.
type endorsement struct {
	// signerSets are the digests of the sets whose majority signed. The genesis and the root keys have none.
	signerSets []entry.Hash
	setCount   int
}

// ComputeSetDigest identifies a replica set of the registry itself by its nodes' keys.
func (s *State) ComputeSetDigest(set ReplicaSet) entry.Hash {
	keys, registryID := s.ListReplicaKeys(set), s.shards[s.name].ID
	slices.SortFunc(keys, func(a, b entry.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	data := registryID[:]
	for _, key := range keys {
		data = append(data, key[:]...)
	}
	return codec.HashTagged(tagReplicaSet, data)
}

// ListSetDigests returns the digest of each of the registry's own replica sets, by index.
func (s *State) ListSetDigests() (digests []entry.Hash) {
	for _, set := range s.shards[s.name].ReplicaSets {
		digests = append(digests, s.ComputeSetDigest(set))
	}
	return digests
}

// NeedsEndorsement reports whether no endorsement lists the keys of set, one of the registry's own.
func (s *State) NeedsEndorsement(set ReplicaSet) bool {
	digests := s.ListSetDigests()
	return !slices.Contains(digests[:s.endorsements[len(s.endorsements)-1].setCount], digests[set.Index])
}

// CheckEndorsements checks the endorsements among changes against the Merkle root of the entries before theirs.
func CheckEndorsements(changes []entry.Change, root entry.Hash, issuer *entry.GrantState) *entry.Error {
	for _, change := range changes {
		switch endorsed, isEndorsement := change.(entry.EndorseRegistry); {
		case !isEndorsement:
		case endorsed.Root != root:
			return entry.Errorf(entry.CodeInvalidConfiguration, "the endorsement is of root %s, but the registry has root %s; make a new one", endorsed.Root, root)
		case len(endorsed.Head) == 0 && issuer.Position != entry.RootGrant:
			return entry.Errorf(entry.CodeInvalidConfiguration, "an endorsement without a signed head needs the root keys, not grant %d", issuer.Position)
		}
	}
	return nil
}

func (s *State) applyEndorsement(change entry.EndorseRegistry) error {
	var signerSets []entry.Hash
	if len(change.Head) > 0 {
		head, err := proof.ParseHead(change.Head)
		if err != nil {
			return err
		}
		if err := s.VerifyHead(s.name, head); err != nil {
			return err
		}
		if head.Size != s.position-1 || head.Root != change.Root {
			return fmt.Errorf("the endorsed head has size %d and root %s, expected %d and %s", head.Size, head.Root, s.position-1, change.Root)
		}
		for _, set := range s.listSignerSets(head) {
			signerSets = append(signerSets, s.ComputeSetDigest(set))
		}
	}
	s.addEndorsement(signerSets)
	return nil
}

func (s *State) addEndorsement(signerSets []entry.Hash) {
	s.endorsements = append(slices.Clip(s.endorsements), endorsement{signerSets, len(s.shards[s.name].ReplicaSets)})
}

// listSignerSets returns the registry's own sets that cover head and whose majority signed it.
func (s *State) listSignerSets(head proof.Head) []ReplicaSet {
	return slices.DeleteFunc(slices.Clone(s.shards[s.name].ReplicaSets), func(set ReplicaSet) bool {
		return !set.Covers(head.Size) || proof.VerifyHead(head, s.ListReplicaKeys(set)) != nil
	})
}

// VerifyOwnHead is VerifyHead for the head of the records that produced s, which nothing else vouches for.
// The set that signed it must be in the genesis or in trustedSets, or be endorsed by such a set, directly or
// through others, or by the root keys.
func (s *State) VerifyOwnHead(head proof.Head, trustedSets []entry.Hash) error {
	if err := s.VerifyHead(s.name, head); err != nil {
		return err
	}
	digests, isTrusted := s.ListSetDigests(), map[entry.Hash]bool{}
	for _, digest := range trustedSets {
		isTrusted[digest] = true
	}
	for _, endorsed := range s.endorsements {
		if len(endorsed.signerSets) == 0 || slices.ContainsFunc(endorsed.signerSets, func(digest entry.Hash) bool { return isTrusted[digest] }) {
			for _, digest := range digests[:endorsed.setCount] {
				isTrusted[digest] = true
			}
		}
	}
	signerSets := s.listSignerSets(head)
	if slices.ContainsFunc(signerSets, func(set ReplicaSet) bool { return isTrusted[digests[set.Index]] }) {
		return nil
	}
	newest := signerSets[len(signerSets)-1]
	return entry.Errorf(entry.CodeInvalidHead, "registry %s is signed by its replica set %d, which neither an earlier set nor the root keys endorsed: "+
		"it is forged, or was moved by a release without endorsements. Only if the operator confirms that %v are the keys of its nodes, "+
		"add %q to trusted_replica_sets; see 'chainlog shard endorse --help'", s.name, newest.Index, s.ListReplicaKeys(newest), digests[newest.Index])
}
