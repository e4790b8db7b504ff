package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// reportPurpose says why a report is sent.
type reportPurpose uint64

const (
	// purposeQuery asks for the recipient's report.
	purposeQuery reportPurpose = iota
	// purposeFreeze is a query that first makes the recipient durably unconfirmed.
	purposeFreeze
	// purposeAnswer answers the query with the same nonce.
	purposeAnswer
)

// report describes a replica to another one, outside Raft. It serves the restart rule, founding,
// joining and recovery.
type report struct {
	purpose reportPurpose
	nonce   uint64

	id, generation, term uint64
	// last ends the log.
	last, committed entryID
	// position counts the sender's records, and root is their Merkle root.
	position uint64
	root     entry.Hash
	// applied is the log that produced the records. Without hasLog, it includes the entries set aside after them.
	applied logVersion
	// endPosition is what position would be with all entries applied. It is valid if hasEndPosition.
	endPosition uint64
	membership  membership
	// pending lists the memberships in the sender's log that it has not applied.
	pending []membership
	// fragmentEnd is the last proposal that the sender has set aside, or zero.
	fragmentEnd logVersion
	// continuation extends the log of a recipient whose query acceptsFragments. In a query it is a result of
	// buildInheritedRequest, which the continuation of a leader's answer follows.
	continuation logFragment
	// salvagedPosition is the sender's Config.GetSalvagedPosition. It is encoded only if hasSalvagedPosition.
	salvagedPosition uint64
	// lastFreezer is that of the sender's reportCollector. It is encoded only if hasLastFreezer.
	lastFreezer NodeID

	hasLog, isNew, isUnconfirmed, isRecovering, isLeader bool
	// isResigning asks the leader to remove the sender, which cannot confirm its disk.
	isResigning bool
	// hasLostWrites says that the sender's log serves a recovery, but confirms no disk.
	hasLostWrites bool
	// hasAcknowledgedEntries says that the sender knows of no loss of an entry that it has acknowledged.
	hasAcknowledgedEntries bool
	hasEndPosition         bool
	// acceptsSalvagedPosition says that the sender can decode an answer with hasSalvagedPosition.
	acceptsSalvagedPosition, hasSalvagedPosition bool
	// acceptsLastFreezer says the same of hasLastFreezer.
	acceptsLastFreezer, hasLastFreezer bool
}

func (p *report) listFlags() []*bool {
	return []*bool{
		&p.hasLog, &p.isNew, &p.isUnconfirmed, &p.isRecovering, &p.isLeader, &p.isResigning, &p.hasLostWrites, &p.hasAcknowledgedEntries, &p.hasEndPosition,
		&p.acceptsSalvagedPosition, &p.hasSalvagedPosition, &p.acceptsLastFreezer, &p.hasLastFreezer,
	}
}

func encodeReport(p *report) [][]byte {
	var flags []bool
	for _, flag := range p.listFlags() {
		flags = append(flags, *flag)
	}
	buffer := appendFlags([]byte{formatVersion, kindReport}, flags...)
	buffer = appendNumbers(buffer, uint64(p.purpose), p.nonce, p.id, p.generation, p.term, p.committed.term, p.committed.index)
	buffer = appendLogVersion(appendNumbers(buffer, p.last.term, p.last.index, p.position), p.applied)
	buffer = appendLogVersion(append(appendNumbers(buffer, p.endPosition), p.root[:]...), p.fragmentEnd)
	buffer = codec.AppendList(appendMembership(buffer, p.membership), p.pending, appendMembership)
	if p.hasSalvagedPosition {
		buffer = appendNumbers(buffer, p.salvagedPosition)
	}
	if p.hasLastFreezer {
		buffer = appendNumbers(buffer, uint64(p.lastFreezer))
	}
	log := &p.continuation.log
	return appendEntryParts(appendLogVersion(buffer, logVersion{p.continuation.generation, log.base}), log.entries)
}

func (d *decoder) readReport() *report {
	p := &report{}
	d.readFlags(p.listFlags()...)
	p.purpose, p.nonce = reportPurpose(d.ReadUvarint()), d.ReadUvarint()
	p.id, p.generation, p.term, p.committed = d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), d.readEntryID()
	p.last, p.position, p.applied = d.readEntryID(), d.ReadUvarint(), d.readLogVersion()
	p.endPosition, p.root, p.fragmentEnd = d.ReadUvarint(), d.readHash(), d.readLogVersion()
	p.membership = d.readMembership()
	p.pending = codec.ReadList(&d.Reader, codec.NoLimit, func(*codec.Reader) membership { return d.readMembership() })
	if p.hasSalvagedPosition {
		p.salvagedPosition = d.ReadUvarint()
	}
	if p.hasLastFreezer {
		p.lastFreezer = NodeID(d.ReadUvarint())
	}
	previous := d.readLogVersion()
	if entries := d.readEntries(previous.last.index); previous.last.index <= maxCounter {
		p.continuation = newLogFragment(previous.generation, previous.last, entries)
	}
	return p
}

// checkReport rejects what no replica reports.
func checkReport(from NodeID, p *report) error {
	if err := checkSender(from, p.id); err != nil {
		return err
	}
	if log := &p.continuation.log; len(log.entries) > 0 {
		if err := checkAppend(&raftpb.Message{Term: new(uint64(maxCounter)), LogTerm: &log.base.term, Entries: log.entries}); err != nil {
			return err
		}
	}
	return checkCounters(p.term, p.last.term, p.last.index, p.committed.term, p.committed.index)
}
