package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// bundleHeader starts a kindBundle, kindRefusal or kindFetch message, which counts only within its term.
type bundleHeader struct {
	generation, term, number uint64
}

func (r *Replica) encodeBundleHeader(kind byte, number uint64) []byte {
	return appendNumbers(append(make([]byte, 0, 48), formatVersion, kind), r.state.generation, r.state.term, number)
}

func (d *decoder) readBundleHeader() bundleHeader {
	return bundleHeader{generation: d.ReadUvarint(), term: d.ReadUvarint(), number: d.ReadUvarint()}
}

func (r *Replica) isCurrent(header bundleHeader) bool {
	return r.raft != nil && header.generation == r.state.generation && header.term == r.state.term
}

func (r *Replica) isVoterNode(node NodeID) bool {
	return slices.ContainsFunc(r.membership.voters, func(id uint64) bool { return getNode(id) == node })
}

func (r *Replica) sendParts(to NodeID, parts ...[]byte) {
	r.effects.Messages = append(r.effects.Messages, Message{To: to, Parts: parts})
}

func (r *Replica) encodeBundle(number uint64, b *bundle) [][]byte {
	header := codec.AppendList(r.encodeBundleHeader(kindBundle, number), b.recipients, binary.BigEndian.AppendUint16)
	return [][]byte{appendNumbers(header, uint64(len(b.data))), b.data}
}

// sendBundle forwards one of this replica's bundles to the leader, and a large one to all voters.
func (r *Replica) sendBundle(sent *pendingBundle) {
	if sent.recipients = r.listRecipients(sent.bundle); len(sent.recipients) > 0 {
		r.cacheBundle(sent.bundle)
	}
	parts := r.encodeBundle(sent.number, sent.bundle)
	r.sendParts(getNode(r.leader), parts...)
	for _, node := range sent.recipients {
		r.sendParts(node, parts...)
	}
}

func (r *Replica) receiveBundle(from NodeID, d *decoder) error {
	header, recipients := d.readBundleHeader(), codec.ReadList(&d.Reader, maxMembers, (*codec.Reader).ReadUint16)
	received := d.readBundle(from)
	if d.Finish() != nil || !r.isCurrent(header) || !r.isVoterNode(from) {
		return d.Finish()
	}
	r.effects.Prepare = append(r.effects.Prepare, &Proposal{shardID: r.config.ShardID, bundles: []*bundle{received}})
	if !r.isLeader() {
		r.cacheBundle(received)
		r.deliverHeld()
		return nil
	}
	if err := r.checkForwardedHeads(received); err != nil {
		r.refuseBundle(queuedBundle{bundle: received, number: header.number}, false)
		return err
	}
	if received.recipients = recipients; len(recipients) > 0 {
		received.hash = sha256.Sum256(received.data)
	}
	r.queueBundle(queuedBundle{bundle: received, number: header.number})
	return nil
}

// refuseBundle tells the origin of a bundle that this leader will not propose it.
func (r *Replica) refuseBundle(refused queuedBundle, isOverloaded bool) {
	if refused.origin == r.config.Node {
		r.handleRefusal(refused.number, r.newRefusalError(r.config.Node, isOverloaded))
		return
	}
	r.sendParts(refused.origin, appendFlags(r.encodeBundleHeader(kindRefusal, refused.number), isOverloaded))
}

func (r *Replica) receiveRefusal(from NodeID, d *decoder) error {
	var isOverloaded bool
	header := d.readBundleHeader()
	// This replica may have forgotten its leader in a stall. Without the refusal, it would recognize no later bundle in the log.
	if d.readFlags(&isOverloaded); d.Finish() == nil && r.isCurrent(header) && from == r.submitter.dispatchNode {
		r.handleRefusal(header.number, r.newRefusalError(from, isOverloaded))
	}
	return d.Finish()
}

func (r *Replica) newRefusalError(leader NodeID, isOverloaded bool) *entry.Error {
	if isOverloaded {
		return newOverloadedError("%d bytes of entries already wait for the shard's log", maxQueuedBytes)
	}
	return r.newNoQuorumError(leader)
}
