package replica

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/server/admission"
)

// A follower sends a large bundle to all its peers, and the leader's append names it by its SHA-256.
// Every link then carries only its sender's share of the entries (journal/decisions/commit-path.md). The
// recipient restores the original message before Raft sees it.

const (
	// minSharedBytes is the size from which a bundle is worth a message to each peer.
	minSharedBytes = 2 << 10
	// A shared bundle that no append has named leaves the cache after cacheTimeout.
	cacheTimeout   = time.Second
	maxCachedBytes = 32 << 20
	// After fetchDelay, a late bundle is fetched from the leader within a budget: 1/fetchBudgetRatio of the referenced
	// bytes. On a congested link the first copy is only queued, and more would add to that queue. After lossDelay, which is
	// more than admission lets a queue grow, the bundle counts as lost and needs no budget.
	fetchDelay       = 5 * time.Millisecond
	fetchBudgetRatio = 32
	lossDelay        = 8 * admission.TargetDelay
	// An append is dropped, like a lost message, after holdTimeout or beyond maxHeldBytes.
	holdTimeout  = 500 * time.Millisecond
	maxHeldBytes = 2 * maxInflightBytes
)

// bundleReference is a bundle within the data of a log entry.
type bundleReference struct {
	hash                  entry.Hash
	index, offset, length uint64
	// bundle is nil until the reference is resolved.
	bundle *bundle
}

// heldAppend is an append message: literals with a reference between each two.
type heldAppend struct {
	literals   [][]byte
	references []bundleReference
	byteCount  uint64
	receivedAt time.Duration
}

type cachedBundle struct {
	hash      entry.Hash
	expiresAt time.Duration
}

// referenceResolver restores the appends of the leader.
type referenceResolver struct {
	cache       map[entry.Hash]*bundle
	cachedBytes int
	expiries    []cachedBundle
	// held waits, in order, for the references of its first element. The missing bundles of the first
	// fetchedCount have been requested.
	held         []*heldAppend
	heldFrom     NodeID
	heldBytes    uint64
	fetchedCount int
	// fetchDebtBytes is what the latest fetch has taken beyond the budget.
	fetchDebtBytes uint64
	// current are the references of the append that Raft is processing.
	current []bundleReference
}

// listRecipients returns the followers, other than this one, that should get b.
func (r *Replica) listRecipients(b *bundle) (recipients []NodeID) {
	if len(b.data) < r.config.MinSharedBytes {
		return nil
	}
	for _, node := range listNodesOf(r.membership.voters) {
		if node != r.config.Node && node != getNode(r.leader) && r.getPeer(node).IsAlive {
			recipients = append(recipients, node)
		}
	}
	return recipients
}

// cacheBundle keeps b for the append that names it.
func (r *Replica) cacheBundle(b *bundle) {
	c := &r.resolver
	b.hash = sha256.Sum256(b.data)
	if c.cache == nil {
		c.cache = map[entry.Hash]*bundle{}
	}
	c.takeBundle(b.hash)
	c.cache[b.hash], c.expiries = b, append(c.expiries, cachedBundle{b.hash, r.now.Monotonic + cacheTimeout})
	c.cachedBytes += b.getCost()
}

func (c *referenceResolver) takeBundle(hash entry.Hash) *bundle {
	b := c.cache[hash]
	if b != nil {
		delete(c.cache, hash)
		c.cachedBytes -= b.getCost()
	}
	return b
}

// replaceBundles returns parts, the encoding of the append m, with references in place of the bundles
// that its recipient was sent. An entry that is sent again has none.
func (r *Replica) replaceBundles(m *raftpb.Message, parts [][]byte) [][]byte {
	follower, node := r.leadership.getFollower(m.GetTo()), getNode(m.GetTo())
	var table []byte
	replaced, entries := make([][]byte, 1, len(parts)+1), m.GetEntries()
	var referenceCount, literalBytes uint64
	for _, part := range parts {
		entries = entries[max(0, slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return len(e.GetData()) > 0 })):]
		start := 0
		if len(entries) > 0 && len(part) == len(entries[0].GetData()) && &part[0] == &entries[0].GetData()[0] {
			index := entries[0].GetIndex()
			if proposal := r.proposer.proposals[index]; proposal != nil && index > follower.sentIndex {
				for offset, b := range proposal.listBundles(len(part)) {
					if len(b.recipients) > 0 && (b.origin == node || slices.Contains(b.recipients, node)) {
						table = appendNumbers(append(table, b.hash[:]...), literalBytes+uint64(offset-start), index, uint64(offset), uint64(len(b.data)))
						replaced, start, literalBytes = append(replaced, part[start:offset]), offset+len(b.data), 0
						referenceCount++
					}
				}
			}
			entries, follower.sentIndex = entries[1:], max(follower.sentIndex, index)
		}
		replaced, literalBytes = append(replaced, part[start:]), literalBytes+uint64(len(part)-start)
	}
	if referenceCount == 0 {
		return parts
	}
	replaced[0] = append(appendNumbers([]byte{formatVersion, kindReferences}, literalBytes, referenceCount), table...)
	return replaced
}

// readReferences decodes the result of replaceBundles.
func (d *decoder) readReferences() *heldAppend {
	message, lastLiteralBytes := &heldAppend{}, d.ReadUvarint()
	var literalLengths []uint64
	message.references = codec.ReadList(&d.Reader, 2*maxProposalEntries, func(*codec.Reader) bundleReference {
		hash := d.readHash()
		literalLengths = append(literalLengths, d.ReadUvarint())
		reference := bundleReference{hash: hash, index: d.ReadUvarint(), offset: d.ReadUvarint(), length: d.ReadUvarint()}
		message.byteCount += min(reference.length, maxHeldBytes)
		return reference
	})
	for _, length := range append(literalLengths, lastLiteralBytes) {
		literal := d.ReadRaw(int(min(length, maxHeldBytes)))
		message.literals, message.byteCount = append(message.literals, literal), message.byteCount+uint64(len(literal))+submissionOverheadBytes
	}
	return message
}

// holdAppend queues an append behind those that wait. Only the leader's may wait.
func (r *Replica) holdAppend(from NodeID, message *heldAppend) {
	c := &r.resolver
	if from != getNode(r.leader) {
		return
	}
	if from != c.heldFrom {
		c.dropHeld()
	}
	if c.heldBytes+message.byteCount <= maxHeldBytes {
		message.receivedAt = r.now.Monotonic
		c.held, c.heldFrom, c.heldBytes = append(c.held, message), from, c.heldBytes+message.byteCount
		r.deliverHeld()
	}
}

func (c *referenceResolver) dropHeld() { c.held, c.heldBytes, c.fetchedCount = nil, 0, 0 }

// resolveReferences reports whether message has all its bundles.
func (c *referenceResolver) resolveReferences(message *heldAppend) bool {
	isResolved := true
	for i := range message.references {
		reference := &message.references[i]
		if reference.bundle == nil {
			reference.bundle = c.takeBundle(reference.hash)
		}
		isResolved = isResolved && reference.bundle != nil && uint64(len(reference.bundle.data)) == reference.length
	}
	return isResolved
}

// deliverHeld steps the leading appends that have all their bundles.
func (r *Replica) deliverHeld() {
	for c := &r.resolver; len(c.held) > 0 && c.resolveReferences(c.held[0]); {
		message := c.held[0]
		c.held[0], c.held, c.heldBytes, c.fetchedCount = nil, c.held[1:], c.heldBytes-message.byteCount, max(0, c.fetchedCount-1)
		c.fetchDebtBytes -= min(c.fetchDebtBytes, message.byteCount/fetchBudgetRatio)
		parts := append(make([][]byte, 0, 2*len(message.literals)), message.literals[0])
		for i, reference := range message.references {
			parts = append(parts, reference.bundle.data, message.literals[i+1])
		}
		d := newDecoder(bytes.Join(parts, nil))
		d.ReadUint8()
		generation, m, err := d.readCheckedRaftMessage(c.heldFrom)
		if c.current = message.references; err == nil {
			err = r.receiveRaftMessage(generation, m)
		}
		if c.current = nil; err != nil {
			r.config.Logger.Warn("ignoring an invalid append", "peer", c.heldFrom, "error", err)
		}
	}
}

// advanceResolver expires bundles and appends, and fetches the bundles that are late.
func (r *Replica) advanceResolver() {
	c, now := &r.resolver, r.now.Monotonic
	for ; len(c.expiries) > 0 && (c.cache[c.expiries[0].hash] == nil || c.expiries[0].expiresAt <= now || c.cachedBytes > maxCachedBytes); c.expiries = c.expiries[1:] {
		c.takeBundle(c.expiries[0].hash)
	}
	if len(c.held) > 0 && (c.heldFrom != getNode(r.leader) || now-c.held[0].receivedAt > holdTimeout) {
		c.dropHeld()
	}
	for ; c.fetchedCount < len(c.held) && now-c.held[c.fetchedCount].receivedAt >= r.getFetchDelay(); c.fetchedCount++ {
		late := c.held[c.fetchedCount]
		c.resolveReferences(late)
		for _, reference := range late.references {
			if reference.bundle == nil {
				c.fetchDebtBytes = min(c.fetchDebtBytes+reference.length, late.byteCount)
				r.sendParts(c.heldFrom, appendNumbers(r.encodeBundleHeader(kindFetch, reference.index), reference.offset, reference.length))
			}
		}
	}
}

// getFetchDelay returns how long an append waits for its bundles. Those of a dead peer are in no queue.
func (r *Replica) getFetchDelay() time.Duration {
	if r.resolver.fetchDebtBytes == 0 || slices.ContainsFunc(r.peers, func(view peerView) bool { return !view.IsAlive }) {
		return fetchDelay
	}
	return lossDelay
}

// receiveFetch answers with a part of the log entry whose index is the header's number.
func (r *Replica) receiveFetch(from NodeID, d *decoder) error {
	header, offset, length := d.readBundleHeader(), d.ReadUvarint(), d.ReadUvarint()
	index := header.number
	if d.Finish() == nil && r.isCurrent(header) && r.isVoterNode(from) && index > r.log.base.index && index <= r.log.getLastIndex() {
		if data := r.log.getRange(index-1, index)[0].GetData(); offset <= uint64(len(data)) && length <= uint64(len(data))-offset {
			r.sendParts(from, r.encodeBundle(0, &bundle{data: data[offset:][:length]})...)
		}
	}
	return d.Finish()
}
