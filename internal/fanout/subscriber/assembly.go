package subscriber

// A page from the stripes stays in its fragments from their arrival until a relay drops it. These invariants hold:
//
//  1. A fragment is hashed only before it is forwarded, or after its page has failed: the head shows whether a page is genuine.
//  2. The spare fragments are kept until the page is verified, so that an altered fragment needs no repair.
//  3. The fragments have one owner, which alone releases them: the stripeReceiver while the page is incomplete, then the
//     queue, then the caller of TakePages until its next call, and then the relay.

import (
	"bytes"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

type assemblyState int

const (
	// A collecting assembly lacks fragments, or two equal anchors.
	collecting assemblyState = iota
	// An unverified assembly belongs to a Page, and takes only spare fragments.
	unverified
	released
)

// pageAssembly is the state of one descriptor. The stripeReceiver's mutex guards it.
type pageAssembly struct {
	receiver   *stripeReceiver
	descriptor string
	key        code.PageKey
	state      assemblyState
	// byteCount is the memory that the stripeReceiver has counted for it.
	byteCount int

	fragments     code.Assembly
	contributions []contribution
	// agreedAnchor has arrived on two links, if hasAgreedAnchor is set.
	agreedAnchor    []byte
	hasAgreedAnchor bool
}

// contribution is what one link has sent of a page.
type contribution struct {
	link   *parentLink
	anchor []byte
	// index is that of its fragment, or -1 if another link's was kept.
	index int
}

// addFragment takes one fragment from each tree. The descriptor does not cover the anchor, which differs
// between replicas, so two stripes must agree on it. Enough fragments always include both of some replica.
func (a *pageAssembly) addFragment(fragment *code.Fragment, link *parentLink) {
	if slices.ContainsFunc(a.contributions, func(other contribution) bool { return other.link.node == link.node }) {
		return
	}
	added := contribution{link: link, index: -1}
	if a.fragments.AddFragment(fragment) {
		added.index = fragment.Index
	}
	if !a.hasAgreedAnchor {
		if index := slices.IndexFunc(a.contributions, func(other contribution) bool { return bytes.Equal(other.anchor, fragment.Anchor) }); index >= 0 {
			a.agreedAnchor, a.hasAgreedAnchor = a.contributions[index].anchor, true
		} else {
			added.anchor = bytes.Clone(fragment.Anchor)
		}
	}
	a.contributions = append(a.contributions, added)
}

func (a *pageAssembly) isDecodable() bool { return a.fragments.IsComplete() && a.hasAgreedAnchor }

// newPage returns the page of a decodable assembly, without its records.
func (a *pageAssembly) newPage(last *parentLink) (Page, error) {
	message := new(api.Page)
	err := transport.DecodeFrame(a.agreedAnchor, message)
	message.FirstPosition, message.RecordCount, message.Records = a.key.First, uint32(a.key.Last-a.key.First+1), nil
	return Page{Page: message, sender: &last.sender, assembly: a, fragmentBytes: a.countBytes()}, err
}

func (a *pageAssembly) countBytes() int {
	byteCount := a.fragments.CountBytes()
	for _, contributed := range a.contributions {
		byteCount += len(contributed.anchor)
	}
	return byteCount
}

// decodeRecords sets the records of a page from the stripes. It leaves them empty if the fragments do not decode, so that the page is rejected.
func (p *Page) decodeRecords() {
	p.assembly.receiver.mutex.Lock()
	fragments := p.assembly.fragments
	p.assembly.receiver.mutex.Unlock()
	var err error
	if p.Buffer, err = fragments.DecodeRecords(); err != nil {
		p.Records = nil
	} else if p.Records = p.Buffer.Bytes; p.FirstPosition > p.assembly.key.First {
		p.Records, _ = entry.SkipRecords(p.Records, int(p.FirstPosition-p.assembly.key.First))
	}
}

// releaseFragments does nothing for a whole page, or for the second time.
func (p Page) releaseFragments() {
	if p.assembly != nil {
		p.assembly.receiver.mutex.Lock()
		defer p.assembly.receiver.mutex.Unlock()
		p.assembly.releaseLocked()
	}
}

func (a *pageAssembly) releaseLocked() {
	a.fragments.Release()
	a.state, a.contributions, a.agreedAnchor = released, nil, nil
}

// TakeForRelay returns a verified page in the form that a relay keeps. Call it at most once, before the next TakePages.
func (p Page) TakeForRelay() RelayedPage {
	if p.assembly == nil {
		return RelayedPage{Page: p.Page}
	}
	p.assembly.receiver.mutex.Lock()
	defer p.assembly.receiver.mutex.Unlock()
	defer p.assembly.releaseLocked()
	return RelayedPage{Page: transport.CopyPage(p.Page, p.FirstPosition, nil), Compressed: p.assembly.fragments.TakeCompressed(len(p.Records))}
}

func (p Page) hasAlteredFragment() bool {
	if p.assembly == nil {
		return false
	}
	p.assembly.receiver.mutex.Lock()
	defer p.assembly.receiver.mutex.Unlock()
	return p.assembly.fragments.HasAlteredFragment()
}

// removeAlteredFragments returns the senders of the fragments of p that do not match their hashes, and reports whether the
// others suffice. If they do not, the assembly collects fragments again.
func (p Page) removeAlteredFragments() (senders []*sender, isDecodable bool) {
	a := p.assembly
	if a == nil {
		return nil, true
	}
	a.receiver.mutex.Lock()
	defer a.receiver.mutex.Unlock()
	indexes := a.fragments.RemoveAlteredFragments()
	for index := range a.contributions {
		if contributed := &a.contributions[index]; slices.Contains(indexes, contributed.index) {
			senders, contributed.index = append(senders, &contributed.link.sender), -1
			a.receiver.options.Stripes.CountMismatch()
		}
	}
	if !a.isDecodable() {
		a.state = collecting
	}
	return senders, a.state == unverified
}

// requeueWithoutAlteredFragments names the sender of each altered fragment in the pages after position, which is verified,
// and queues those pages again without such fragments.
func (s *Subscriber) requeueWithoutAlteredFragments(position uint64) {
	blamedSenders, hasGap := map[*sender]bool{}, false
	for _, page := range s.rewindQueue(position) {
		senders, isDecodable := page.removeAlteredFragments()
		for _, blamed := range senders {
			if key := page.assembly.key; !blamedSenders[blamed] {
				blamedSenders[blamed] = true
				s.reportFailure(blamed.name, entry.Errorf(entry.CodeChainMismatch, "a fragment of positions %d to %d does not match its hash", key.First, key.Last))
				blamed.fail(errRejected)
			}
		}
		if hasGap = hasGap || !isDecodable; isDecodable {
			s.queue.addPage(page)
		}
	}
	// A stream that carries all pages may have passed the gap.
	if hasGap && !s.stripes.isDelivering.Load() {
		s.restartStream()
	}
}
