package logtest

import (
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// CreatePendingPort registers a port whose predecessor is l, the country's shard. The result holds only the genesis.
func (l *Log) CreatePendingPort(name entry.ShardName) *Log {
	l.t.Helper()
	port := newLogFromGenesis(l.Country, entry.Genesis{Name: name, Predecessor: l.ID})
	l.Country.Configure(entry.CreateShard{Genesis: port.GetRecord(1).Data, Nodes: l.Country.nodeNumbers})
	return port
}

// AppendSplit appends the split of port and a checkpoint, and returns what port reads from l.
func (l *Log) AppendSplit(port *Log) verifier.InheritanceSource {
	l.t.Helper()
	signer := l.Admin
	if grant, found := l.CopyVerifier().GetGrant(signer.Grant); !found || !grant.IsLive(l.GetClock()) {
		signer = l.Root
	}
	position := signer.Append(entry.Entry{Kind: entry.KindSplit, Split: &entry.Split{Port: port.Name, PortID: port.ID}})
	source := l.GetInheritanceSource(position, l.AppendCheckpoint())
	source.ProvesFacts = port.provesFacts
	return source
}

// GetInheritanceSource returns the source for the split and the checkpoint at the given positions.
func (l *Log) GetInheritanceSource(splitPosition, checkpointPosition uint64) verifier.InheritanceSource {
	l.t.Helper()
	head := l.GetHead()
	source := verifier.InheritanceSource{
		Head: head, Split: l.ProveRecord(splitPosition, head.Size), Checkpoint: l.ProveRecord(checkpointPosition, head.Size),
		State: l.GetVerdict(checkpointPosition).State,
	}
	positions, err := verifier.ListInheritedPositions(source.State)
	for _, position := range getValue(l.t, positions, err) {
		source.Records = append(source.Records, l.GetRecord(position))
	}
	return source
}

// AppendInherited resolves and appends elements of verifier.BuildInheritance. It fails the test if one is refused.
func (l *Log) AppendInherited(proposed ...[]byte) {
	l.t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, prepared := range verifier.Prepare(l.ID, proposed) {
		resolved, err := l.verifier.ResolveInherit(&prepared, l.clock)
		if err != nil {
			l.t.Fatalf("logtest: inherit entry was refused: %v", err)
		}
		if position := l.requireAccepted(l.applyLocked(resolved)); resolved.Entry.GetAuthorityEntry().Genesis != nil {
			l.Admin.Grant = position
		}
	}
}

// OpenPort returns the log of a new port that has inherited the grants of l. It ends with the import.
func (l *Log) OpenPort(name entry.ShardName) *Log {
	l.t.Helper()
	port := l.CreatePendingPort(name)
	proposed, err := verifier.BuildInheritance(l.AppendSplit(port))
	port.clock = l.GetClock()
	port.AppendInherited(getValue(l.t, proposed, err)...)
	return port
}

// GetInheritedWriter returns the writer in the port l for the grant that original has in its predecessor.
func (l *Log) GetInheritedWriter(original *Writer) *Writer {
	l.t.Helper()
	for position := l.GetPosition(); position > 0; position-- {
		decoded, err := entry.Decode(l.GetRecord(position).Data)
		if err == nil && decoded.Inherit != nil && decoded.Inherit.Record != nil && decoded.Inherit.Record.Position == original.Grant {
			return l.NewWriter(position, original.Signers...)
		}
	}
	l.t.Fatalf("logtest: %s did not inherit grant %d", l.Name, original.Grant)
	return nil
}
