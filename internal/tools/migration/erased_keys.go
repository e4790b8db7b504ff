package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// A stub has only the hash of its key. Releases up to 8709d7a4 tied a hold under an unlisted spelling to its shipment in two ways,
// both by a hash of the canonical key: a second target in its tombstone, the hold reference, and postings in the replicas' indexes.
// So the shipment of such a hold is found by trying every key of the country, and those that the operator names.

// hashHoldReference returns the key hash of a hold reference to link.
func hashHoldReference(shardID entry.Hash, link string) entry.KeyHash {
	sum := codec.HashTagged("chainlog hold reference\x00", append(shardID[:], link...))
	return entry.KeyHash(sum[:])
}

// hashHoldPosting returns the hash of the postings of the holds under that spelling of link which has keyHash.
func hashHoldPosting(link string, keyHash entry.KeyHash) entry.KeyHash {
	sum := codec.HashTagged("chainlog unlisted hold\x00", append(keyHash[:], link...))
	return entry.KeyHash(sum[:])
}

// keyMatcher tries candidate keys against the rows of keyScan.listErasedRows.
type keyMatcher struct {
	*keyScan
	// rowsByReference has each row under the key hashes of its keyScan.references.
	rowsByReference map[entry.KeyHash][]*heldRow
	// openings has the positions of the rows' open holds, from firstPosition to lastPosition.
	openings                    map[uint64]bool
	firstPosition, lastPosition uint64
	// pendingLinks are the candidates whose postings are still to be searched.
	pendingLinks map[string]bool
}

// identifyErasedKeys sets the isKeyKnown or the links of each row of listErasedRows that matches one of givenKeys, or a key in the country.
func (s *keyScan) identifyErasedKeys(ctx context.Context, givenKeys []string) error {
	m := keyMatcher{keyScan: s, rowsByReference: map[entry.KeyHash][]*heldRow{}, openings: map[uint64]bool{}, pendingLinks: map[string]bool{}}
	for _, row := range s.listErasedRows() {
		for _, hold := range row.holds {
			for _, address := range hold.openings {
				m.openings[address.Position] = true
				m.firstPosition, m.lastPosition = min(cmp.Or(m.firstPosition, address.Position), address.Position), max(m.lastPosition, address.Position)
				for _, keyHash := range s.references[address] {
					m.rowsByReference[keyHash] = append(m.rowsByReference[keyHash], row)
				}
			}
		}
	}
	if len(m.openings) == 0 {
		return nil
	}
	shards, err := s.client.ResolveShards(ctx, s.shard.GetCountry()+"/*")
	if err != nil {
		return err
	}
	var searchErr error
	tryKey := func(key string) {
		if m.tryKey(key); len(m.pendingLinks) == proof.MaxSelectorKeys {
			searchErr = cmp.Or(searchErr, m.searchPendingLinks(ctx))
		}
	}
	for _, key := range givenKeys {
		tryKey(key)
	}
	for _, shard := range slices.Concat([]entry.ShardName{s.shard}, slices.DeleteFunc(shards, func(other entry.ShardName) bool { return other == s.shard })) {
		err := visitRecords(ctx, s.client, shard, func(record *client.Record) {
			for index := 0; index < len(record.Entry.Events) && searchErr == nil; index++ {
				tryKey(string(record.Entry.Events[index].Key))
			}
		})
		if err := cmp.Or(err, searchErr, m.searchPendingLinks(ctx)); err != nil || len(s.listUnknownHolds()) == 0 {
			return err
		}
	}
	return nil
}

func (m *keyMatcher) tryKey(key string) {
	for _, derived := range epcis.ListSpellings(key) {
		if row := m.heldRows[entry.HashKey(m.shardID, []byte(derived))]; row != nil {
			if _, isUnlisted := epcis.NormalizeUnlisted([]byte(derived)); isUnlisted {
				m.spellings[row.keyHash] = derived
			}
			row.isKeyKnown = true
		}
	}
	if link := epcis.NormalizeIdentifier(key); epcis.HasUnlistedSpellings(link) {
		m.pendingLinks[link] = true
		for _, row := range m.rowsByReference[hashHoldReference(m.shardID, link)] {
			row.addLink(link)
		}
	}
}

func (r *heldRow) addLink(link string) {
	if !slices.Contains(r.links, link) {
		r.links = append(r.links, link)
	}
}

func (m *keyMatcher) searchPendingLinks(ctx context.Context) error {
	links := slices.Collect(maps.Keys(m.pendingLinks))
	clear(m.pendingLinks)
	return m.searchPostings(ctx, links)
}

// searchPostings bisects links, since few have a posting at an opening.
func (m *keyMatcher) searchPostings(ctx context.Context, links []string) error {
	var hashes []entry.KeyHash
	for _, link := range links {
		hashes = append(hashes, spelling.HashLink(m.shardID, link))
	}
	positions, err := m.findPostings(ctx, hashes, m.firstPosition, m.lastPosition)
	if positions = slices.DeleteFunc(positions, func(position uint64) bool { return !m.openings[position] }); err != nil || len(positions) == 0 {
		return err
	}
	if middle := len(links) / 2; middle != 0 {
		return cmp.Or(m.searchPostings(ctx, links[:middle]), m.searchPostings(ctx, links[middle:]))
	}
	for record, err := range m.client.StreamRecords(ctx, m.shard, positions) {
		if err == nil {
			err = m.matchPostedRecord(ctx, links[0], &record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// matchPostedRecord adds link to the rows of the erased holds in record, which has a posting of link.
func (m *keyMatcher) matchPostedRecord(ctx context.Context, link string, record *client.Record) error {
	for index, event := range record.Entry.Events {
		row := m.heldRows[event.KeyHash]
		if !event.IsStub() || !row.hasOpening(entry.EventAddress{Position: record.Position, Index: index}) {
			continue
		}
		isAmbiguous := slices.ContainsFunc(record.Entry.Events, func(other entry.Event) bool {
			otherLink, isUnlisted := epcis.NormalizeUnlisted(other.Key)
			return other.KeyHash != event.KeyHash && (other.IsStub() || isUnlisted && otherLink == link)
		})
		if isAmbiguous {
			positions, err := m.findPostings(ctx, []entry.KeyHash{hashHoldPosting(link, event.KeyHash)}, record.Position, record.Position)
			if err != nil {
				return err
			} else if len(positions) == 0 {
				continue
			}
		}
		row.addLink(link)
	}
	return nil
}

// findPostings returns the positions in [from, to] that any replica lists for one of hashes. Replicas differ in these postings, so
// it skips one that fails. A posting that is missed leaves its hold among KeyResult.UnknownHolds.
func (s *keyScan) findPostings(ctx context.Context, hashes []entry.KeyHash, from, to uint64) (positions []uint64, _ error) {
	endpoints, err := s.client.ListEndpoints(ctx, s.shard)
	if err != nil || len(hashes) == 0 {
		return nil, err
	}
	selector := &api.FindPositionsRequest_KeyHashes{}
	for _, keyHash := range slices.SortedFunc(slices.Values(hashes), func(a, b entry.KeyHash) int { return slices.Compare(a[:], b[:]) }) {
		selector.KeyHashes = append(selector.KeyHashes, keyHash[:]...)
	}
	var errs []error
	for _, endpoint := range endpoints {
		for next := from; next <= to; {
			request := &api.FindPositionsRequest{Shard: string(s.shard), FromPosition: next, ToPosition: to, Limit: proof.MaxListPositions, Selector: selector}
			callCtx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
			response, err := transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).FindPositions(callCtx, connect.NewRequest(request))
			if cancel(); err != nil {
				errs = append(errs, err)
				break
			}
			positions, next = append(positions, response.Msg.Positions...), max(response.Msg.LastPosition, next)+1
		}
	}
	if 2*len(errs) >= len(endpoints) {
		return nil, fmt.Errorf("search a majority of shard %s for the shipments of erased holds: %w", s.shard, errors.Join(errs...))
	}
	return slices.Compact(slices.Sorted(slices.Values(positions))), nil
}
