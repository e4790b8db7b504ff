package operator

import (
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// isAttester reports whether views count the attestations under grant.
func isAttester(grant *entry.Grant) bool {
	return grant.Permissions.Contains(entry.PermissionAttest) && !grant.CanDelegate()
}

// limitAttesters removes the attest permission from each grant whose copy would give one holder a second attester in the
// destination. Views link an attester's keys by the rotations in one shard, and a copy has none. timestamp is the
// log time of source.
func (s *GrantSelection) limitAttesters(ctx context.Context, logClient *client.Client, source entry.ShardName, destinationHistory grantHistory, timestamp int64) error {
	isSourceAttester := map[grantHolder]bool{}
	for _, grant := range slices.Concat(s.Own, s.Delegated) {
		if isAttester(&grant.Grant) {
			isSourceAttester[grantHolder{grant.PublicKey, grant.Subject}] = true
		}
	}
	if len(isSourceAttester) == 0 {
		return nil
	}
	rotated, err := fetchRotatedGrants(ctx, logClient, source)
	if err != nil {
		return err
	}
	var attesters []*pastGrant
	for position, grant := range destinationHistory {
		if grant.isAttester && !destinationHistory.hasRevocation(position) {
			attesters = append(attesters, grant)
		}
	}
	links := slices.AppendSeq(slices.Collect(maps.Values(rotated)), maps.Values(destinationHistory))
	links = slices.DeleteFunc(links, func(grant *pastGrant) bool { return !grant.isAttester || len(grant.keys) == 1 })
	for _, list := range []*[]entry.GrantState{&s.Own, &s.Delegated} {
		for i := range *list {
			grant := &(*list)[i]
			if !isAttester(&grant.Grant) {
				continue
			}
			linkedKeys := findLinkedKeys(links, grant.PublicKey)
			isRenewal := slices.ContainsFunc(attesters, func(other *pastGrant) bool { return other.keys[len(other.keys)-1] == grant.PublicKey })
			if !slices.ContainsFunc(attesters, func(other *pastGrant) bool {
				// A rotation leaves expired grants with the former key.
				if isRenewal && other.expiresAt != 0 && other.expiresAt <= timestamp {
					return false
				}
				// A rotation in a third shard leaves only the subject in common.
				mayBeRotatedElsewhere := other.subject == grant.Subject && !isSourceAttester[grantHolder{other.keys[len(other.keys)-1], other.subject}]
				return !slices.Contains(other.keys, grant.PublicKey) && (other.hasKeyIn(linkedKeys) || mayBeRotatedElsewhere)
			}) {
				attesters = append(attesters, &pastGrant{subject: grant.Subject, keys: []entry.PublicKey{grant.PublicKey}})
				continue
			}
			s.RepeatedAttesters = append(s.RepeatedAttesters, *grant)
			grant.Permissions &^= entry.PermissionAttest
		}
		*list = slices.DeleteFunc(*list, func(grant entry.GrantState) bool { return grant.Permissions == 0 })
	}
	return nil
}

// CheckNewAttesters fails with entry.CodeAlreadyExists if grants would make attesters of two keys that rotations in
// shard or its predecessor link, so that views would count one holder twice. Issuing a grant needs no access
// to records, so it omits a shard that the client cannot read.
func CheckNewAttesters(ctx context.Context, logClient *client.Client, shard entry.ShardName, grants []client.GrantRequest) error {
	isRequested := map[entry.PublicKey]bool{}
	for i := range grants {
		if isAttester(&grants[i].Grant) {
			isRequested[grants[i].PublicKey] = true
		}
	}
	if len(isRequested) == 0 {
		return nil
	}
	rotated, err := fetchRotatedGrants(ctx, logClient, shard)
	if err != nil {
		return IgnoreReadRefusal(err)
	}
	shards, err := listRotationShards(ctx, logClient, shard, isRequested)
	if err != nil {
		return err
	}
	links := slices.Collect(maps.Values(rotated))
	// A port's copies of grants lack their originals' rotations.
	for _, predecessor := range shards[1:] {
		originals, err := fetchRotatedGrants(ctx, logClient, predecessor)
		if IgnoreReadRefusal(err) != nil {
			return err
		}
		links = slices.AppendSeq(links, maps.Values(originals))
	}
	links = slices.DeleteFunc(links, func(grant *pastGrant) bool { return !grant.isAttester })
	for key := range isRequested {
		linkedKeys := findLinkedKeys(links, key)
		delete(linkedKeys, key)
		for linkedKey := range linkedKeys {
			held, err := logClient.ListGrants(ctx, shard, linkedKey)
			if err != nil {
				return err
			}
			// Views count a grant that key has held together with the new one.
			if isRequested[linkedKey] || slices.ContainsFunc(held, func(grant client.HeldGrant) bool {
				return isAttester(&grant.Grant) && (rotated[grant.Position] == nil || !slices.Contains(rotated[grant.Position].keys, key))
			}) {
				return entry.Errorf(entry.CodeAlreadyExists, "rotations of attesters' grants in %s link key %s to key %s, so one holder could attest twice; revoke the latter's grants, or use a new key", shards, key, linkedKey)
			}
		}
	}
	return nil
}

// listRotationShards returns shard, and its predecessor unless all of keys already attest in shard.
// Their renewal adds no attester, so it must not need another shard's majority.
func listRotationShards(ctx context.Context, logClient *client.Client, shard entry.ShardName, keys map[entry.PublicKey]bool) ([]entry.ShardName, error) {
	shards, err := logClient.AddPredecessors(ctx, []entry.ShardName{shard})
	if err != nil || len(shards) == 1 {
		return shards, err
	}
	for key := range keys {
		held, err := logClient.ListGrants(ctx, shard, key)
		if err != nil || !slices.ContainsFunc(held, func(grant client.HeldGrant) bool { return isAttester(&grant.Grant) }) {
			return shards, err
		}
	}
	return shards[:1], nil
}

// IgnoreReadRefusal returns err, or nil if it says that the key or its address may not read records.
func IgnoreReadRefusal(err error) error {
	if code := entry.GetCode(err); code == entry.CodePermissionDenied || code == entry.CodeNetworkNotAllowed {
		return nil
	}
	return err
}

// findLinkedKeys returns key, and each key that a chain of grants connects to it.
func findLinkedKeys(grants []*pastGrant, key entry.PublicKey) map[entry.PublicKey]bool {
	linked := map[entry.PublicKey]bool{key: true}
	for previousCount := 0; previousCount != len(linked); {
		previousCount = len(linked)
		for _, grant := range grants {
			if grant.hasKeyIn(linked) {
				for _, holder := range grant.keys {
					linked[holder] = true
				}
			}
		}
	}
	return linked
}

func (g *pastGrant) hasKeyIn(keys map[entry.PublicKey]bool) bool {
	return slices.ContainsFunc(g.keys, func(key entry.PublicKey) bool { return keys[key] })
}
