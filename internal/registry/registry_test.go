package registry_test

import (
	"net/netip"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
)

func appendChanges(writer *logtest.Writer, changes ...entry.Change) entry.Code {
	return entry.GetCode(writer.AppendUnchecked(entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: changes}}).Err)
}

func TestRetiredReplicasSignOnlyHeadsOfTheirOwnRange(t *testing.T) {
	log := logtest.NewLog(t)
	country := log.Country
	for range 9 {
		log.Admin.AppendEvent("scan", "key", "")
	}
	node, newSigner := logtest.NewNode("nl", 4, "node4.invalid:7400")
	country.Configure(entry.PutNode{Node: node})
	for _, name := range []entry.ShardName{log.Name, country.Registry.Name} {
		country.Configure(entry.AddReplicaSet{Shard: name, Nodes: []uint16{4}, StartPosition: 5}, entry.EndReplicaSet{Shard: name, EndPosition: 7})
	}
	country.Configure(entry.RemoveNode{Number: 1}, entry.RemoveNode{Number: 2})
	state := country.GetRegistry()
	for size := uint64(1); size <= 10; size++ {
		if err := state.VerifyHead(log.Name, log.SignHead(size)); (err == nil) != (size <= 7) {
			t.Errorf("head of size %d by the retired set: error is %v", size, err)
		}
		if err := state.VerifyHead(log.Name, log.SignHead(size, newSigner)); (err == nil) != (size >= 5) {
			t.Errorf("head of size %d by the new set: error is %v", size, err)
		}
	}
	if _, found := state.FindNodeByName("nl-1"); found || len(state.ListReplicaNodes(log.Name)) != 1 || state.GetNextNodeNumber() != 5 {
		t.Error("a removed node is still current, or the next number is not 5")
	}
}

func TestInvalidChangesAreRejectedAsAWhole(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	existing := country.CreateShard("nl/rtm")
	first, _ := logtest.NewNode("nl", 1, "a")
	fourth, _ := logtest.NewNode("nl", 4, "a")
	putModified := func(node entry.Node, modify func(*entry.Node)) entry.Change {
		modify(&node)
		return entry.PutNode{Node: node}
	}
	addSet := entry.AddReplicaSet{Shard: "nl/rtm", Nodes: []uint16{1}, StartPosition: 9}
	create := func(genesis []byte) entry.Change { return entry.CreateShard{Genesis: genesis, Nodes: []uint16{1}} }
	badSignature := append([]byte(nil), logtest.NewCountry(t, "nl").CreateShard("nl/ams").GetRecord(1).Data...)
	badSignature[len(badSignature)-40] ^= 1
	for name, changes := range map[string][]entry.Change{
		"reused number":             {entry.PutNode{Node: fourth}, entry.RemoveNode{Number: 4}, entry.PutNode{Node: fourth}},
		"changed key":               {putModified(first, func(node *entry.Node) { node.PublicKey = fourth.PublicKey })},
		"duplicate key":             {putModified(fourth, func(node *entry.Node) { node.PublicKey = first.PublicKey })},
		"duplicate name":            {putModified(fourth, func(node *entry.Node) { node.Name = first.Name })},
		"key of small order":        {putModified(fourth, func(node *entry.Node) { node.PublicKey = entry.PublicKey{} })},
		"removal of a replica":      {entry.RemoveNode{Number: 1}},
		"unknown node in a set":     {entry.AddReplicaSet{Shard: "nl/rtm", Nodes: []uint16{9}, StartPosition: 1}},
		"unknown shard":             {entry.AddReplicaSet{Shard: "nl/ams", Nodes: []uint16{1}, StartPosition: 1}},
		"third open set":            {addSet, addSet},
		"end of the only set":       {entry.EndReplicaSet{Shard: "nl/rtm", EndPosition: 5}},
		"gap between sets":          {addSet, entry.EndReplicaSet{Shard: "nl/rtm", EndPosition: 7}},
		"end before the start":      {addSet, entry.EndReplicaSet{Shard: "nl/rtm", Index: 1, EndPosition: 8}},
		"extension of an ended set": {addSet, entry.EndReplicaSet{Shard: "nl/rtm", EndPosition: 8}, entry.ExtendReplicaSet{Shard: "nl/rtm", StartPosition: 1}},
		"later start":               {addSet, entry.ExtendReplicaSet{Shard: "nl/rtm", Index: 1, StartPosition: 10}},
		"start at 0":                {addSet, entry.ExtendReplicaSet{Shard: "nl/rtm", Index: 1}},
		"earlier start of the registry": {
			entry.AddReplicaSet{Shard: "nl/_registry", Nodes: []uint16{1}, StartPosition: 2}, entry.ExtendReplicaSet{Shard: "nl/_registry", Index: 1, StartPosition: 1},
		},
		"existing shard":           {create(existing.GetRecord(1).Data)},
		"split of an unknown port": {entry.PlanSplit{Port: "nl/vli"}},
		"another country's shard":  {create(logtest.NewCountry(t, "de").CreateShard("de/ham").GetRecord(1).Data)},
		"unsigned genesis":         {create(badSignature)},
		"genesis of another kind":  {create(country.Registry.GetRecord(2).Data)},
		"unknown CA":               {entry.RemoveCA{Certificate: []byte{2}}},
		"unknown witness":          {entry.RemoveWitness{Name: "witness"}},
	} {
		changes = append([]entry.Change{entry.AddCA{Certificate: []byte{1}}}, changes...)
		if code := appendChanges(country.Registry.Admin, changes...); code != entry.CodeInvalidConfiguration {
			t.Errorf("%s: code is %q", name, code)
		}
	}
	// This fails if a rejected entry left its first change, its node or its replica set behind.
	country.Configure(entry.AddCA{Certificate: []byte{1}}, entry.PutNode{Node: fourth}, addSet, entry.EndReplicaSet{Shard: "nl/rtm", EndPosition: 8})
}

func TestShardCreatorIsNoWiderThanItsRegistryGrant(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	operator := country.Registry.AddWriter("operator", entry.PermissionConfigure|entry.PermissionRead)
	createShard := func(writer *logtest.Writer, name entry.ShardName, roots entry.Roots, permissions entry.Permissions, creator *entry.Signer) entry.Code {
		genesis, _, err := entry.BuildGenesis(entry.Genesis{Name: name, Roots: roots, Creator: entry.Grant{Subject: "creator", Permissions: permissions}}, creator)
		if err != nil {
			t.Fatal(err)
		}
		return appendChanges(writer, entry.CreateShard{Genesis: genesis, Nodes: []uint16{1, 2, 3}})
	}
	signer := operator.Signers[0]
	for i, test := range [][2]entry.Code{
		{createShard(operator, "nl/rtm", country.Roots, entry.PermissionAppend, signer), entry.CodeGrantTooWide},
		{createShard(operator, "nl/rtm", country.Roots, entry.PermissionRead, country.AdminSigner), entry.CodeWrongKey},
		{createShard(operator, "nl/rtm", entry.NewRoots(1, signer.GetPublicKey()), entry.PermissionRead, signer), entry.CodeInvalidConfiguration},
		{createShard(operator, "nl/rtm", country.Roots, entry.PermissionRead, signer), ""},
		{createShard(country.Registry.Root, "nl/ams", country.Roots, entry.AllPermissions, signer), ""},
	} {
		if test[0] != test[1] {
			t.Errorf("case %d: code is %q, expected %q", i, test[0], test[1])
		}
	}
}

func TestChangesLeaveEarlierStatesIntact(t *testing.T) {
	before := logtest.NewLog(t).Country.GetRegistry()
	after, err := before.ApplyChanges(3, []entry.Change{
		entry.SetNetworks{Networks: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}},
		entry.AddReplicaSet{Shard: "nl/rtm", Nodes: []uint16{1}, StartPosition: 1}, entry.EndReplicaSet{Shard: "nl/rtm", EndPosition: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	outside := netip.MustParseAddr("198.51.100.1")
	if shard, _ := before.GetShard("nl/rtm"); len(shard.ReplicaSets) != 1 || !shard.ReplicaSets[0].IsOpen() || !before.AllowsAddress(outside) {
		t.Error("the earlier state changed")
	}
	if after.AllowsAddress(outside) || !after.AllowsAddress(netip.MustParseAddr("::ffff:192.0.2.9")) {
		t.Error("the allowlist does not admit exactly its network")
	}
}

func TestAdmissionRefusesAKeyWhoseRemovalIsStillBeingCommitted(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	node, _ := logtest.NewNode("nl", 4, "node4.invalid:7400")
	country.Configure(entry.PutNode{Node: node})
	if err := country.GetRegistry().CheckAdmission([]entry.Change{entry.PutNode{Node: node}}); err != nil {
		t.Fatalf("a change of a current node is refused: %v", err)
	}
	node.Number++
	admissionErr := country.GetRegistry().CheckAdmission([]entry.Change{entry.PutNode{Node: node}})
	country.Configure(entry.RemoveNode{Number: 4})
	if admissionErr == nil && appendChanges(country.Registry.Admin, entry.PutNode{Node: node}) == "" {
		t.Fatal("the removed node's key is registered again")
	}
}
