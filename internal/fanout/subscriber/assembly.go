package subscriber

import (
	"bytes"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// pageAssembly is the state of one descriptor.
type pageAssembly struct {
	descriptor string
	key        code.PageKey
	isComplete bool
	// byteCount is the memory that the stripeReceiver has counted for it.
	byteCount int

	fragments code.Assembly
	// links have sent a fragment, and anchors has that of each.
	links   []*parentLink
	anchors [][]byte
	// agreedAnchor has arrived on two links.
	agreedAnchor []byte
}

// addFragment reports whether the page can be decoded. The descriptor does not cover the anchor,
// which differs between replicas, so two stripes must agree on it. Enough fragments always include both of some replica.
func (a *pageAssembly) addFragment(fragment *code.Fragment, link *parentLink) bool {
	if slices.ContainsFunc(a.links, func(other *parentLink) bool { return other.node == link.node }) {
		return false
	}
	anchor := bytes.Clone(fragment.Anchor)
	if slices.ContainsFunc(a.anchors, func(other []byte) bool { return bytes.Equal(other, anchor) }) {
		a.agreedAnchor = anchor
	}
	a.links, a.anchors = append(a.links, link), append(a.anchors, anchor)
	a.fragments.AddFragment(fragment)
	return a.fragments.IsComplete() && a.agreedAnchor != nil
}

// decodePage takes any of the page's fragments.
func (a *pageAssembly) decodePage(fragment *code.Fragment) (*api.Page, error) {
	records, err := a.fragments.DecodeRecords()
	if err != nil {
		return nil, entry.Errorf(entry.CodeChainMismatch, "the fragments of positions %d to %d do not decode: %v", fragment.First, fragment.Last, err)
	}
	page := new(api.Page)
	if err := transport.DecodeFrame(a.agreedAnchor, page); err != nil {
		return nil, err
	}
	page.FirstPosition, page.RecordCount, page.Records = fragment.First, uint32(fragment.Last-fragment.First+1), records
	return page, nil
}

// countBytes returns the memory of an incomplete assembly.
func (a *pageAssembly) countBytes() int {
	byteCount := a.fragments.CountBytes()
	for _, anchor := range a.anchors {
		byteCount += len(anchor)
	}
	return byteCount
}
