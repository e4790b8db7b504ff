package logtest

import "github.com/ridgeway-exchange/chainlog/entry"

// BranchRegistry returns the country that the administrator's key alone can forge: its registry branches
// after the genesis, and one new node at address signs it.
func (c *Country) BranchRegistry(address string) *Country {
	forged := *c
	node, signer := NewNode(c.Code, 99, address)
	forged.NodeSigners, forged.nodeNumbers = []*entry.Signer{signer}, []uint16{node.Number}
	forged.Registry = c.Registry.Fork(entry.GenesisPosition)
	forged.Registry.Country = &forged
	forged.Configure(entry.PutNode{Node: node}, entry.AddReplicaSet{Shard: c.Registry.Name, Nodes: forged.nodeNumbers, StartPosition: entry.GenesisPosition})
	return &forged
}

// Recover returns the history that a recovery from the first size records starts, with an epoch of number.
func (l *Log) Recover(size, number uint64, lostNodes ...uint16) *Log {
	l.t.Helper()
	recovered := l.Fork(size)
	recovered.requireAccepted(recovered.AppendData(recovered.CopyVerifier().BuildEpoch(number, lostNodes).Data))
	return recovered
}
