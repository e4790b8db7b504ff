package feed

import (
	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// pageGroup holds consecutive pages that are coded as one.
type pageGroup struct {
	first, last uint64
	records     []byte
	// anchor is the last page without its records.
	anchor  *api.Page
	encoder code.Encoder
}

// addPage calls send before it ends a group.
func (g *pageGroup) addPage(added *page, send func()) {
	end := func() {
		send()
		*g = pageGroup{records: g.records[:0], encoder: g.encoder}
	}
	if !added.isStriped || added.first != g.last+1 {
		end()
		g.first = added.first
	}
	if !added.isStriped {
		return
	}
	message := added.message
	g.last, g.records = added.last, append(g.records, message.Records...)
	g.anchor = &api.Page{Head: message.Head, ConsistencyProof: message.ConsistencyProof, RegistryPosition: message.RegistryPosition}
	if added.endsGroup || len(g.records) >= maxGroupBytes {
		end()
	}
}

func (g *pageGroup) addFragments(trees []*tree, own placement, epoch uint64) error {
	anchor, err := proto.Marshal(g.anchor)
	if err != nil {
		return err
	}
	fragments, err := g.encoder.EncodePage(own.Layout, g.first, g.last, g.records)
	if err != nil {
		return err
	}
	for _, target := range trees {
		if target.stripe == noStripe || target.stripe >= len(fragments) {
			continue
		}
		fragment := &fragments[target.stripe]
		fragment.Epoch, fragment.Anchor = epoch, anchor
		target.buffer.AddFragment(fragment)
	}
	return nil
}
