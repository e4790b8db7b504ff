package custody

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/view"
)

// A row whose events are all erased has no key, so a view cannot tell that it is an unlisted spelling of a shipment.
// The tombstone of a hold records that. For one without such a reference, only the replicas' postings do.

// addKeylessHolds adds the open holds of such rows to the row of each of keylessHoldLinks.
func (s *rowSet) addKeylessHolds(ctx context.Context, v *view.View) error {
	if len(s.keylessHoldLinks) == 0 || v.GetClient() == nil {
		return nil
	}
	if mayHaveSpellings, err := v.GetClient().MayHaveUnlistedSpellings(ctx, s.shard); err != nil || !mayHaveSpellings {
		return err
	}
	links := slices.Compact(slices.Sorted(slices.Values(s.keylessHoldLinks)))
	references, err := v.GetClient().FindHoldReferences(ctx, s.shard, links)
	if err != nil {
		return err
	}
	return s.searchKeylessHolds(ctx, v, links, references)
}

// searchKeylessHolds bisects links, since few have any posting or reference.
func (s *rowSet) searchKeylessHolds(ctx context.Context, v *view.View, links []string, references map[string][]entry.Target) error {
	var positions []uint64
	if len(links) <= proof.MaxSelectorKeys {
		for part, err := range v.GetClient().FindUnlistedPositions(ctx, s.shard, links, client.Query{To: s.position}) {
			if err != nil {
				return err
			}
			positions = append(positions, part...)
		}
		for _, link := range links {
			for _, reference := range references[link] {
				if reference.Position <= s.position {
					positions = append(positions, reference.Position)
				}
			}
		}
		if len(positions) == 0 {
			return nil
		}
	}
	if middle := len(links) / 2; middle != 0 {
		if err := s.searchKeylessHolds(ctx, v, links[:middle], references); err != nil {
			return err
		}
		return s.searchKeylessHolds(ctx, v, links[middle:], references)
	}
	slices.Sort(positions)
	holds, err := s.findKeylessHolds(ctx, v, links[0], slices.Compact(positions), references[links[0]])
	if err != nil || len(holds) == 0 {
		return err
	}
	row := s.rows[links[0]]
	decoded, err := rules.DecodeState(row.State)
	decoded.Holds = slices.Concat(decoded.Holds, rules.EncodeHolds(holds))
	row.State = append(decoded.AppendHeader(nil), decoded.Facts...)
	s.rows[links[0]], s.isFromHistory = row, true
	return err
}

// findKeylessHolds returns the holds of link that were opened at positions, and that a row without a key still has.
// It lists each opening of a name, since a port's release may lift only the first, and ResolveHold cannot find the others by the key.
func (s *rowSet) findKeylessHolds(ctx context.Context, v *view.View, link string, positions []uint64, references []entry.Target) (holds []Hold, _ error) {
	var grants client.GrantCache
	logClient := v.GetClient()
	for record, err := range grants.DescribeRecords(ctx, logClient, s.shard, logClient.StreamRecords(ctx, s.shard, positions)) {
		if err != nil {
			return nil, err
		}
		for index := 0; record.Rejected == nil && index < len(record.Entry.Events); index++ {
			event := &record.Entry.Events[index]
			name, change := ParseHoldType(event.Type)
			// A replica can still serve a body that the view has erased.
			bodyLink, isUnlisted := epcis.NormalizeUnlisted(event.Key)
			if change != HoldOpened || !event.IsStub() && (!isUnlisted || bodyLink != link) {
				continue
			}
			hold := Hold{Name: name, Position: record.Position, Time: rules.ConvertTime(record.Timestamp), Grant: record.Entry.Grant, Subject: record.Subject, Issuers: record.Issuers}
			isOpen, err := s.isOpenInKeylessRow(ctx, v, event.KeyHash, &hold)
			isReferenced := slices.Contains(references, entry.Target{KeyHash: event.KeyHash, Position: record.Position, Index: index})
			if isOpen && event.IsStub() && !isReferenced {
				isOpen, err = logClient.IsErasedHoldOf(ctx, s.shard, link, &record, index)
			}
			if err != nil {
				return nil, err
			} else if isOpen {
				holds = append(holds, hold)
			}
		}
	}
	if len(holds) == 0 {
		return nil, nil
	}
	for event, err := range ReadHistory(ctx, logClient, map[entry.ShardName]client.Query{s.shard: {From: holds[0].Position, To: s.position}}, link) {
		if err != nil {
			return nil, err
		}
		if name, change := ParseHoldType(event.Entry.Events[event.Index].Type); change == HoldReleased {
			holds = slices.DeleteFunc(holds, func(hold Hold) bool { return hold.Name == name && hold.Position < event.Position })
		}
	}
	return holds, nil
}

// isOpenInKeylessRow reports whether the row of keyHash has no key, and has not released hold. It renames a hold that overflowed.
func (s *rowSet) isOpenInKeylessRow(ctx context.Context, v *view.View, keyHash entry.KeyHash, hold *Hold) (isOpen bool, _ error) {
	_, err := v.ReadRows(ctx, view.Positions{s.shard: s.position}, func(reader *view.Reader) error {
		decoded, err := rules.DecodeState(reader.GetByKeyHash(s.shard, keyHash).State)
		isOpen = false
		for _, open := range rules.DecodeHolds(decoded.Holds, "") {
			if open.Name == OverflowHoldName && open.Position == hold.Position && !isOpen {
				hold.Name = open.Name
			}
			isOpen = isOpen || open.Name == hold.Name && open.Position <= hold.Position && (decoded.EventCount == 0 || decoded.LastPosition > s.position)
		}
		return err
	})
	return isOpen && err == nil, err
}
