package node

import "github.com/ridgeway-exchange/chainlog/internal/rpc/transport"

// classifyCaller selects the caller's share of the budgets. A grant in any shard of this node counts.
func (n *Node) classifyCaller(caller transport.Peer) transport.Class {
	if _, isNode := n.registry.GetVersion().FindNodeByKey(caller.PublicKey); isNode {
		return transport.ClassNode
	}
	// Every live grant contains the empty set of permissions.
	if n.registry.HasPermission(caller.PublicKey, 0, n.env.RegistryClock.GetTime()) {
		return transport.ClassGranted
	}
	for _, hosted := range n.shards.Load().byName {
		if hosted.HasPermission(caller.PublicKey, 0) {
			return transport.ClassGranted
		}
	}
	return transport.ClassAnonymous
}
