package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/crypto/signature"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxSignedHeads bounds the unpublished heads kept for each node.
const maxSignedHeads = 1024

// HeadConfig identifies a HeadCollector's replica.
type HeadConfig struct {
	Node NodeID
	// Origin is the shard's [proof.FormatOrigin].
	Origin string
	// Signer is the node's key.
	Signer *entry.Signer
	Logger *slog.Logger
	// Monitor, if not nil, is told how far the peers' signatures trail the majority's.
	Monitor *Monitor
}

// HeadEffects is the output of a HeadCollector method.
type HeadEffects struct {
	// Messages go to the HeadCollector of the same shard on other nodes.
	Messages []Message
	// Head, if not nil, has a majority's signatures and covers only applied records. Successive heads
	// never shrink, but concurrent callers may see them out of order.
	Head *proof.Head
	// HeadSequence increases with each Head, and so orders two heads of one size.
	HeadSequence uint64
}

type signedHead struct {
	size      uint64
	root      entry.Hash
	signature [64]byte
	isChecked bool
}

// HeadCollector signs this replica's heads and combines them with the signatures of its peers. It
// signs only what the Applier has derived from committed entries, and every such head lies on one
// chain, so no two of its signatures conflict. It is safe for concurrent use.
type HeadCollector struct {
	config HeadConfig

	mutex     sync.Mutex
	placement Placement
	activeSet uint64
	keys      map[NodeID]entry.PublicKey
	// heads holds each node's signed heads in ascending size, from the last published size on.
	heads         map[NodeID][]signedHead
	publishedSize uint64
	headSequence  uint64
	// signedSizes holds the size of each peer's latest signature.
	signedSizes map[NodeID]uint64
	times       headTimes
	// needsRepublish is true if the head at publishedSize should be signed by a new active set.
	needsRepublish bool
	// conflictSize is the last size at which a different root was logged; the next is twice as large.
	conflictSize uint64
}

// NewHeadCollector returns a collector, which sends and publishes nothing before SetPlacement.
func NewHeadCollector(config HeadConfig) *HeadCollector {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &HeadCollector{config: config, heads: make(map[NodeID][]signedHead), signedSizes: make(map[NodeID]uint64)}
}

// SetPlacement sets the replica sets, the Status.ActiveSet and the keys of the sets' nodes.
func (c *HeadCollector) SetPlacement(placement Placement, activeSet uint64, keys map[NodeID]entry.PublicKey) HeadEffects {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasChanged := activeSet != c.activeSet || !slices.EqualFunc(placement.Sets, c.placement.Sets, func(a, b ReplicaSet) bool {
		return a.StartPosition == b.StartPosition && a.EndPosition == b.EndPosition
	})
	c.placement, c.activeSet, c.keys = placement, activeSet, keys
	if !hasChanged {
		return HeadEffects{}
	}
	c.needsRepublish = true
	return c.buildEffects(c.encodeLatest(true, c.listPeers()...), c.publishNewest())
}

func (c *HeadCollector) buildEffects(messages []Message, head *proof.Head) HeadEffects {
	if head != nil {
		c.headSequence++
	}
	return HeadEffects{Messages: messages, Head: head, HeadSequence: c.headSequence}
}

// AddLocal signs the head that this replica has applied and stored: after each Batch with records,
// after a Snapshot, and once at start. A size that is not above the previous one is ignored.
func (c *HeadCollector) AddLocal(size uint64, root entry.Hash) HeadEffects {
	head := proof.Head{Origin: c.config.Origin, Size: size, Root: root}
	signature := c.config.Signer.Sign(head.EncodeBody())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	own := c.heads[c.config.Node]
	if size == 0 || len(own) > 0 && size <= own[len(own)-1].size {
		return HeadEffects{}
	}
	c.storeHead(c.config.Node, signedHead{size: size, root: root, signature: signature, isChecked: true})
	// The peers' signatures may have arrived before this process had opened the shard.
	return c.buildEffects(c.encodeLatest(len(own) == 0, c.listPeers()...), c.publishSize(size))
}

// Resend repeats the latest signature for a peer whose [Peer.Session] has changed.
func (c *HeadCollector) Resend(peer NodeID) HeadEffects {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.listPeers(), peer) {
		return HeadEffects{}
	}
	return HeadEffects{Messages: c.encodeLatest(true, peer)}
}

// Receive processes a Message from the HeadCollector on the authenticated node from.
func (c *HeadCollector) Receive(from NodeID, data []byte) (HeadEffects, error) {
	message, err := c.DecodeMessage(from, data)
	if err != nil {
		return HeadEffects{}, err
	}
	return message.Deliver(), nil
}

// HeadMessage is a peer's signature that its HeadCollector has not processed yet.
type HeadMessage struct {
	collector  *HeadCollector
	from       NodeID
	head       signedHead
	needsReply bool
}

// DecodeMessage is the first half of Receive.
func (c *HeadCollector) DecodeMessage(from NodeID, data []byte) (*HeadMessage, error) {
	m, d := &HeadMessage{collector: c, from: from}, newDecoder(data)
	d.readFlags(&m.needsReply)
	m.head = signedHead{size: d.ReadUvarint(), root: d.readHash()}
	d.ReadInto(m.head.signature[:])
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("decode head signature from node %d: %w", from, err)
	}
	return m, nil
}

// CheckHeadMessages verifies the signatures of unpublished heads, of any shards, in one batch.
// Their collectors then need not.
func CheckHeadMessages(messages []*HeadMessage) {
	items, heads := make([]signature.Item, 0, len(messages)), make([]*signedHead, 0, len(messages))
	for _, m := range messages {
		c := m.collector
		c.mutex.Lock()
		key, isKnown := c.keys[m.from]
		isNeeded := isKnown && m.head.size > c.publishedSize
		c.mutex.Unlock()
		if isNeeded {
			head := proof.Head{Origin: c.config.Origin, Size: m.head.size, Root: m.head.root}
			items, heads = append(items, signature.Item{PublicKey: (*[32]byte)(&key), Message: head.EncodeBody(), Signature: &m.head.signature}), append(heads, &m.head)
		}
	}
	isValid := make([]bool, len(items))
	signature.VerifyBatch(items, isValid)
	for i, head := range heads {
		head.isChecked = isValid[i]
	}
}

// Deliver is the second half of Receive.
func (m *HeadMessage) Deliver() HeadEffects {
	c, from, head := m.collector, m.from, m.head
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.signedSizes[from] = head.size
	c.clearLag(from)
	var effects HeadEffects
	if m.needsReply {
		effects.Messages = c.encodeLatest(false, from)
	}
	if _, isKnown := c.keys[from]; isKnown && from != c.config.Node && head.size >= c.publishedSize {
		c.storeHead(from, head)
		effects = c.buildEffects(effects.Messages, c.publishSize(head.size))
	}
	return effects
}

// GetSignedSize returns the size of the latest head that peer has sent, or 0.
func (c *HeadCollector) GetSignedSize(peer NodeID) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.signedSizes[peer]
}

func (c *HeadCollector) listPeers() []NodeID {
	return deleteNode(c.placement.listNodes(), c.config.Node)
}

func (c *HeadCollector) encodeLatest(needsReply bool, peers ...NodeID) []Message {
	own := c.heads[c.config.Node]
	if len(own) == 0 {
		return nil
	}
	head := own[len(own)-1]
	data := appendNumbers(appendFlags(append(make([]byte, 0, 112), formatVersion), needsReply), head.size)
	parts := [][]byte{append(append(data, head.root[:]...), head.signature[:]...)}
	messages := make([]Message, len(peers))
	for i, peer := range peers {
		messages[i] = Message{To: peer, Parts: parts}
	}
	return messages
}

func findHead(heads []signedHead, size uint64) (int, bool) {
	return slices.BinarySearchFunc(heads, size, func(head signedHead, size uint64) int { return cmp.Compare(head.size, size) })
}

func (c *HeadCollector) storeHead(node NodeID, head signedHead) {
	heads := c.heads[node]
	index, isFound := findHead(heads, head.size)
	if isFound {
		heads[index] = head
		return
	}
	if heads = slices.Insert(heads, index, head); len(heads) > maxSignedHeads {
		heads = dropDensestHead(heads)
	}
	c.heads[node] = heads
}

// dropDensestHead deletes the head of the older half that leaves the smallest gap. The rest still span
// every unpublished size, so a replica that lags by any number of batches soon signs one of them.
func dropDensestHead(heads []signedHead) []signedHead {
	dropped := 1
	for i := 2; i < len(heads)/2; i++ {
		if heads[i+1].size-heads[i-1].size < heads[dropped+1].size-heads[dropped-1].size {
			dropped = i
		}
	}
	return slices.Delete(heads, dropped, dropped+1)
}

func (c *HeadCollector) publishNewest() *proof.Head {
	for _, own := range slices.Backward(c.heads[c.config.Node]) {
		if head := c.publishSize(own.size); head != nil {
			return head
		}
	}
	return nil
}

// selectSet returns the set that should sign size: the active one, or for a replica that has not
// reached its start, the newest older one that covers size. There is none while the registry lacks
// the active set, because the sets that it does list may have ended.
func (c *HeadCollector) selectSet(size uint64) (ReplicaSet, bool) {
	if c.placement.hasSet(c.activeSet) {
		active := c.placement.getActiveSet(c.activeSet)
		for _, set := range slices.Backward(c.placement.Sets) {
			if set.Number <= active.Number && set.coversSize(size) {
				return set, true
			}
		}
	}
	return ReplicaSet{}, false
}

// publishSize returns the head at size if it is new and a majority has signed this replica's root.
// It checks only the signatures that it uses.
func (c *HeadCollector) publishSize(size uint64) *proof.Head {
	index, isApplied := findHead(c.heads[c.config.Node], size)
	set, isCovered := c.selectSet(size)
	if !isApplied || !isCovered || size == c.publishedSize && !c.needsRepublish {
		return nil
	}
	head := &proof.Head{Origin: c.config.Origin, Size: size, Root: c.heads[c.config.Node][index].root}
	nodes := deleteNode(slices.Clone(set.Nodes), c.config.Node)
	if len(nodes) < len(set.Nodes) {
		nodes = slices.Insert(nodes, 0, c.config.Node)
	}
	for _, node := range nodes {
		if signature, isValid := c.findSignature(node, head); isValid {
			head.Signatures = append(head.Signatures, proof.NewSignature(head.Origin, c.keys[node], signature))
		}
		if len(head.Signatures) == computeMajority(len(set.Nodes)) {
			c.publishedSize, c.needsRepublish = size, false
			c.reportLags(set)
			for node, heads := range c.heads {
				index, _ := findHead(heads, size)
				c.heads[node] = slices.Delete(heads, 0, index)
			}
			return head
		}
	}
	return nil
}

// CollectAllSignatures returns the last published head with the signature of every known node that has sent one, or nil.
func (c *HeadCollector) CollectAllSignatures() *proof.Head {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, isApplied := findHead(c.heads[c.config.Node], c.publishedSize)
	if !isApplied {
		return nil
	}
	head := &proof.Head{Origin: c.config.Origin, Size: c.publishedSize, Root: c.heads[c.config.Node][index].root}
	for _, node := range slices.Sorted(maps.Keys(c.keys)) {
		if signature, isValid := c.findSignature(node, head); isValid {
			head.Signatures = append(head.Signatures, proof.NewSignature(head.Origin, c.keys[node], signature))
		}
	}
	return head
}

func (c *HeadCollector) findSignature(node NodeID, head *proof.Head) (signature [64]byte, isValid bool) {
	index, isFound := findHead(c.heads[node], head.Size)
	if !isFound {
		return signature, false
	}
	signed := &c.heads[node][index]
	if signed.root != head.Root {
		if head.Size >= 2*c.conflictSize {
			c.conflictSize = head.Size
			c.config.Logger.Error("a peer signed a different head", "peer", node, "size", head.Size, "root", head.Root, "peer_root", signed.root)
		}
		return signature, false
	}
	signed.isChecked = signed.isChecked || c.keys[node].Verify(head.EncodeBody(), signed.signature)
	return signed.signature, signed.isChecked
}
