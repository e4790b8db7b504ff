package main

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// describeEntry says in one line what an entry does. A root key's holder decides from it whether
// to sign, so it omits nothing that gives authority.
func describeEntry(content *entry.Entry) string {
	switch content.Kind {
	case entry.KindEvents:
		return fmt.Sprintf("%d events", len(content.Events))
	case entry.KindGenesis:
		genesis := content.Genesis
		if genesis.Predecessor != (entry.Hash{}) {
			return fmt.Sprintf("genesis of %s, which inherits the root keys and grants of shard %s", genesis.Name, genesis.Name.GetCountry())
		}
		description := fmt.Sprintf("genesis of %s, with %s, and a grant to %s", genesis.Name, describeRoots(genesis.Roots), describeGrant(&genesis.Creator))
		if genesis.HasHoldRule {
			description += "; it starts the hold rule"
		}
		return description
	case entry.KindHoldRule:
		return fmt.Sprintf("start the hold rule, and give the permission hold to grants %v", content.HoldRule.Grants)
	case entry.KindLegalHold:
		return fmt.Sprintf("legal hold of case %q on %d further key hashes (complete: %t)", content.LegalHold.Case, len(content.LegalHold.KeyHashes), content.LegalHold.IsComplete)
	case entry.KindLegalRelease:
		return fmt.Sprintf("release the legal hold of case %q", content.LegalRelease.Case)
	case entry.KindGrant:
		return "grant to " + describeGrant(content.NewGrant)
	case entry.KindRevoke:
		return fmt.Sprintf("revoke grant %d and its descendants", content.Revoke.Grant)
	case entry.KindRevokeKey:
		return describeRevocation(content.RevokeKey)
	case entry.KindBackfill:
		return fmt.Sprintf("backfill the keys of %d grants", len(content.Backfill.Grants))
	case entry.KindReinstate:
		return fmt.Sprintf("reinstate the key of revocation %s", content.Reinstate.Revocation)
	case entry.KindRotate:
		if content.Rotate.Grant == entry.RootGrant {
			return "rotate to " + describeRoots(content.Rotate.Roots)
		}
		return fmt.Sprintf("rotate grant %d to key %s", content.Rotate.Grant, content.Rotate.PublicKey)
	case entry.KindSplit:
		return fmt.Sprintf("split of port %s, shard ID %s, which inherits all live grants", content.Split.Port, content.Split.PortID)
	case entry.KindInherit:
		return describeInherit(content)
	case entry.KindTombstone:
		return fmt.Sprintf("tombstone with %d targets", len(content.Tombstone.Targets))
	case entry.KindEpoch:
		return fmt.Sprintf("epoch %d: a recovery from position %d, without the nodes numbered %v", content.Epoch.Number, content.Epoch.BaseSize, content.Epoch.LostNodes)
	case entry.KindConfigure:
		return "configure: " + strings.Join(describeChanges(content.Configure.Changes), "; ")
	}
	return content.Kind.String()
}

func describeInherit(content *entry.Entry) string {
	switch inherit := content.Inherit; {
	case inherit.Start != nil:
		return fmt.Sprintf("inherit the grants of the country's checkpoint %d", inherit.Start.Checkpoint.Position)
	case inherit.Record != nil && inherit.Record.HasPrunedCreator():
		return "inherit the root keys of the country's genesis, whose creator's grant has ended"
	case inherit.Record != nil && inherit.Record.RevokedAt != 0:
		return fmt.Sprintf("inherit the country's position %d, revoked there at %d: %s", inherit.Record.Position, inherit.Record.RevokedAt, describeEntry(content.GetAuthorityEntry()))
	case inherit.Record != nil:
		return fmt.Sprintf("inherit the country's position %d: %s", inherit.Record.Position, describeEntry(content.GetAuthorityEntry()))
	case len(inherit.State) != 0:
		return fmt.Sprintf("inherit %d bytes of the country's state, which proves its revocations", len(inherit.State))
	case inherit.End != nil:
		return fmt.Sprintf("open the port, after the country's position %d", inherit.End.SplitPosition)
	}
	return "inherit a part of the country's revocations"
}

func describeRevocation(revocation *entry.RevokeKey) string {
	scope, signer := "this shard", "the root keys"
	if revocation.Country != "" {
		scope = "every shard of " + revocation.Country
	}
	if revocation.Signer != (entry.PublicKey{}) {
		signer = "key " + revocation.Signer.String()
	}
	description := fmt.Sprintf("revoke key %s in %s, below %s", revocation.PublicKey, scope, signer)
	if len(revocation.FormerKeys) > 0 {
		description += fmt.Sprintf(", with the flattened copies of the grants from its former keys %v", revocation.FormerKeys)
	}
	return description
}

func describeRoots(roots entry.Roots) string {
	return fmt.Sprintf("%d of the root keys %v", roots.Threshold, roots.Keys)
}

func describeGrant(grant *entry.Grant) string {
	description := fmt.Sprintf("%q, key %s: %s", grant.Subject, grant.PublicKey, grant.Permissions)
	if len(grant.TypePrefixes) > 0 && grant.Permissions.Contains(entry.PermissionAppend) {
		description += fmt.Sprintf(", appends only types %q", grant.TypePrefixes)
		if unlimited := grant.Permissions & (entry.PermissionRead | entry.PermissionErase); unlimited != 0 {
			description += fmt.Sprintf(", %s applies to every type", unlimited)
		}
	}
	if grant.Depth > 0 {
		description += fmt.Sprintf(", depth %d", grant.Depth)
	}
	if grant.ExpiresAt == 0 {
		return description + ", no expiry"
	}
	return description + ", until " + entry.FormatTimestamp(grant.ExpiresAt)
}

func describeChanges(changes []entry.Change) []string {
	descriptions := make([]string, len(changes))
	for index, change := range changes {
		descriptions[index] = describeChange(change)
	}
	return descriptions
}

func describeChange(change entry.Change) string {
	switch change := change.(type) {
	case entry.PutNode:
		return fmt.Sprintf("put node %d: name %s, address %q, failure domain %q, key %s, draining %t",
			change.Number, change.Name, change.Address, change.FailureDomain, change.PublicKey, change.Draining)
	case entry.RemoveNode:
		return fmt.Sprintf("remove node %d", change.Number)
	case entry.AddCA:
		return fmt.Sprintf("add the CA with SHA-256 fingerprint %x", sha256.Sum256(change.Certificate))
	case entry.RemoveCA:
		return fmt.Sprintf("remove the CA with SHA-256 fingerprint %x", sha256.Sum256(change.Certificate))
	case entry.PutWitness:
		return fmt.Sprintf("put witness %s: URL %q, key %s", change.Name, change.URL, change.PublicKey)
	case entry.RemoveWitness:
		return "remove witness " + change.Name
	case entry.SetNetworks:
		if len(change.Networks) == 0 {
			return "serve records to every network"
		}
		return fmt.Sprintf("serve records only to %v", change.Networks)
	case entry.CreateShard:
		genesis, err := entry.Decode(change.Genesis)
		if err != nil || genesis.Kind != entry.KindGenesis {
			return "create a shard from an invalid genesis"
		}
		return fmt.Sprintf("create a shard on nodes %v from the %s", change.Nodes, describeEntry(genesis))
	case entry.PlanSplit:
		return fmt.Sprintf("have the replicas of %s submit its split", change.Port)
	case entry.AddReplicaSet:
		return fmt.Sprintf("replicate %s on nodes %v from position %d", change.Shard, change.Nodes, change.StartPosition)
	case entry.ExtendReplicaSet:
		return fmt.Sprintf("start the open replica set %d of %s at position %d", change.Index, change.Shard, change.StartPosition)
	case entry.EndorseRegistry:
		return fmt.Sprintf("endorse the replica sets of the registry whose Merkle root is %s", change.Root)
	case entry.SetFeatureLevel:
		return fmt.Sprintf("raise the feature level to %d", change.Level)
	case entry.FenceReplicaSets:
		return fmt.Sprintf("fence the replica sets of %s", change.Shard)
	case entry.EndReplicaSet:
		return fmt.Sprintf("end replica set %d of %s at position %d", change.Index, change.Shard, change.EndPosition)
	}
	return fmt.Sprintf("%T%+v", change, change)
}
