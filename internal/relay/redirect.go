package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/api"
)

const (
	// minFanOut is the number of relays that a feed serves itself before it redirects, whatever the budget.
	minFanOut = 2
	// peakBytesPerSecond is the rate of a busy shard. A tree of relays is built for it from the
	// start, because reshaping the tree when the load rises delays every subscriber for seconds.
	peakBytesPerSecond = 32 << 20
	// maxRedirectChoices limits the relays that one redirect names.
	maxRedirectChoices = 3
	// catchUpLag is the number of records by which a subscriber trails when it counts as catching up.
	catchUpLag = 8192
	// catchUpShare is the share of the budget assumed for a subscriber that is catching up.
	catchUpShare = 0.25
	// minRedirectShare is the share of the budget below which a redirect is not worth the added hop.
	minRedirectShare = 1.0 / 256
	// shedThreshold is the multiple of the budget above which existing subscribers are redirected.
	shedThreshold = 1.25
	// settleTime is how long a new subscriber keeps its estimated demand and is not shed.
	settleTime = time.Second
)

// listHolders returns the relays that candidate accepts and that hold its next position. Relays on
// this machine are no choice, because they share its link.
func (s *subscriberSet) listHolders(candidate *subscriber, state feedState) (holders []*subscriber) {
	if candidate.refuseRedirect {
		return nil
	}
	const typicalRecordBytes = 1024
	recordBytes := max(1, (state.addedBytes+typicalRecordBytes)/(state.addedRecords+1))
	from := candidate.next.Load()
	for _, other := range s.relays {
		if other != candidate && !other.isLocal && other.holdsPosition(from, recordBytes) && !slices.Contains(candidate.failedRelays, other.relay.Address) {
			holders = append(holders, other)
		}
	}
	return holders
}

// chooseRelays returns the relays to which candidate can be redirected, the best first, or nil to
// keep it. A candidate that relays is kept unless the feed has fanOut other relays.
//
// A relay on the candidate's own host is the best, because that stream crosses no network. Next is
// the one with the smallest subtree, which keeps the tree balanced.
func (s *subscriberSet) chooseRelays(candidate *subscriber, state feedState, fanOut int) []*subscriber {
	holders := s.listHolders(candidate, state)
	ranks := make(map[*subscriber]int64, len(holders))
	for _, holder := range holders {
		if !holder.sharesHost(candidate) {
			ranks[holder] = 1 + holder.descendantCount.Load()
		}
	}
	slices.SortStableFunc(holders, func(a, b *subscriber) int { return cmp.Compare(ranks[a], ranks[b]) })
	// A live relay stays to give the tree its width; the feed's catch-up streams differ in position instead.
	isNeeded := candidate.relay != nil && len(holders) < fanOut && !candidate.isCatchingUp(state)
	if len(holders) == 0 || (isNeeded && !holders[0].sharesHost(candidate)) {
		return nil
	}
	return holders[:min(len(holders), maxRedirectChoices)]
}

// assignRelays counts a subscriber that is redirected to holders, and returns their addresses.
func assignRelays(holders []*subscriber) (relays []*api.Relay) {
	holders[0].descendantCount.Add(1)
	for _, holder := range holders {
		relays = append(relays, holder.relay)
	}
	return relays
}

// admitSubscriber adds candidate to the feed and returns nil, or returns the relays to redirect it to.
func (s *Server) admitSubscriber(feed *Feed, candidate *subscriber, state feedState) []*api.Relay {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case candidate.isLocal:
	case candidate.isCatchingUp(state):
		candidate.demand = max(feed.subscribers.bytesPerSecond, s.budget*catchUpShare)
	default:
		candidate.demand = feed.subscribers.bytesPerSecond
	}
	if relay := feed.findHostRelay(candidate); relay != nil {
		return []*api.Relay{relay}
	}
	holders := feed.subscribers.listHolders(candidate, state)
	isOverBudget := s.demand+candidate.demand > s.budget && candidate.demand >= s.budget*minRedirectShare
	isFull, fanOut := candidate.relay != nil && len(holders) >= int(s.budget/peakBytesPerSecond), minFanOut
	if set := &feed.subscribers; time.Now().Before(set.reducedUntil) {
		isFull, fanOut = isFull || len(holders) >= set.reducedFanOut, min(fanOut, set.reducedFanOut)
	}
	// One stream to each host is enough at any rate: a packet costs more than a hop within the host.
	if isOverBudget || (isFull && candidate.crossesNetwork()) || slices.ContainsFunc(holders, candidate.sharesHost) {
		if chosen := feed.subscribers.chooseRelays(candidate, state, fanOut); chosen != nil {
			return assignRelays(chosen)
		}
	}
	s.demand += candidate.demand
	candidate.element = feed.subscribers.all.PushBack(candidate)
	if candidate.relay != nil {
		feed.subscribers.relays = append(feed.subscribers.relays, candidate)
	}
	return nil
}

func (s *Server) removeSubscriber(feed *Feed, removed *subscriber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeSubscriberLocked(feed, removed)
}

func (s *Server) removeSubscriberLocked(feed *Feed, removed *subscriber) {
	if removed.element == nil {
		return
	}
	feed.subscribers.all.Remove(removed.element)
	removed.element = nil
	s.demand -= removed.demand
	if removed.relay != nil {
		feed.subscribers.relays = slices.DeleteFunc(feed.subscribers.relays, func(other *subscriber) bool { return other == removed })
	}
}

// listInSheddingOrder returns first the subscribers whose host an older relay
// already serves, and then the others. Each part starts with the newest.
func (s *subscriberSet) listInSheddingOrder() []*subscriber {
	var first, second []*subscriber
	hasRelay := map[host]bool{}
	for element := s.all.Front(); element != nil; element = element.Next() {
		if candidate := element.Value.(*subscriber); hasRelay[candidate.host] {
			first = append(first, candidate)
		} else {
			second, hasRelay[candidate.host] = append(second, candidate), candidate.relay != nil
		}
	}
	order := slices.Concat(second, first)
	slices.Reverse(order)
	return order
}

// shedSubscribers brings the demand back to the budget after the load has risen.
// It starts with the busiest feeds.
func (s *Server) shedSubscribers(now time.Time) {
	if s.demand <= s.budget*shedThreshold {
		return
	}
	var feeds []*Feed
	for feed := range s.feeds {
		if len(feed.subscribers.relays) > 0 {
			feeds = append(feeds, feed)
		}
	}
	slices.SortFunc(feeds, func(a, b *Feed) int { return cmp.Compare(b.subscribers.bytesPerSecond, a.subscribers.bytesPerSecond) })
	var shed []func()
	for _, feed := range feeds {
		state := feed.getState()
		for _, candidate := range feed.subscribers.listInSheddingOrder() {
			if s.demand <= s.budget || now.Sub(candidate.subscribedAt) < settleTime || candidate.demand < s.budget*minRedirectShare {
				continue
			}
			if relays := feed.subscribers.chooseRelays(candidate, state, minFanOut); relays != nil {
				s.removeSubscriberLocked(feed, candidate)
				shed = append(shed, func() {
					// Prefer the relays that remain over those shed after this subscriber.
					if remaining := feed.subscribers.chooseRelays(candidate, state, minFanOut); remaining != nil {
						relays = remaining
					}
					candidate.redirect <- assignRelays(relays)
				})
			}
		}
	}
	for _, sendRedirect := range shed {
		sendRedirect()
	}
}
