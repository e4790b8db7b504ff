package relay

import (
	"cmp"
	"container/list"
	"hash/maphash"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// minFanOut is the number of relays that a feed serves itself before it redirects, whatever the budget.
	minFanOut = 2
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

var rankSeed = maphash.MakeSeed()

// host identifies a subscriber's machine. On loopback, where a whole cluster
// shares one address, each subscriber stands for a machine of its own.
type host struct {
	address netip.Addr
	key     entry.PublicKey
}

func getHost(peer transport.Peer) host {
	if peer.Address.IsLoopback() {
		return host{key: peer.PublicKey}
	}
	return host{address: peer.Address}
}

// subscriber is what a server knows about one tail stream.
type subscriber struct {
	host host
	// isLocal is set if the stream stays on this machine, and so takes nothing from the budget.
	isLocal bool
	// offer and relay are set if the subscriber offered to relay.
	offer          *api.RelayOffer
	relay          *api.Relay
	refuseRedirect bool
	failedRelays   []string
	from           uint64
	subscribedAt   time.Time
	// redirect receives at most one value, when the subscriber is shed.
	redirect chan []*api.Relay

	// next is the first position not yet sent.
	next, sentBytes atomic.Uint64

	// The rest belongs to Server.mutex.
	element       *list.Element
	measuredBytes uint64
	// bytesPerSecond is the measured egress, and demand what the stream takes from the budget.
	bytesPerSecond, demand float64
}

func newSubscriber(request *api.TailRequest, conn *transport.Conn) *subscriber {
	created := &subscriber{
		host:           getHost(conn.Peer),
		isLocal:        getHost(conn.Peer).address == conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(),
		offer:          request.RelayOffer,
		relay:          resolveOffer(request.RelayOffer, conn.Peer),
		refuseRedirect: request.RefuseRedirect,
		failedRelays:   request.FailedRelays,
		from:           request.FromPosition,
		subscribedAt:   time.Now(),
		redirect:       make(chan []*api.Relay, 1),
	}
	created.next.Store(request.FromPosition)
	return created
}

// resolveOffer returns how others reach the relay that peer offers, or nil
// without a usable offer. The host is always the one that peer connects from,
// so that an offer cannot point subscribers at another machine.
func resolveOffer(offer *api.RelayOffer, peer transport.Peer) *api.Relay {
	if offer.GetPort() == 0 || offer.GetPort() > math.MaxUint16 || peer.PublicKey == (entry.PublicKey{}) {
		return nil
	}
	return &api.Relay{Address: netip.AddrPortFrom(peer.Address, uint16(offer.Port)).String(), PublicKey: peer.PublicKey[:]}
}

func (s *subscriber) isCatchingUp(state feedState) bool {
	// The subscriber chooses next, so a sum with it could overflow.
	return s.next.Load() < state.position-min(state.position, catchUpLag)
}

// holdsPosition estimates whether the relay s can serve a subscriber from position from.
func (s *subscriber) holdsPosition(from, recordBytes uint64) bool {
	next := s.next.Load()
	heldBytes := s.offer.RetentionBytes
	if time.Since(s.subscribedAt) > maxPageAge/2 {
		heldBytes = min(heldBytes, uint64(s.bytesPerSecond*maxPageAge.Seconds()))
	}
	// The last quarter leaves the subscriber time to connect.
	return from >= s.from && from <= next+catchUpLag && next <= from+heldBytes/4*3/recordBytes
}

// subscriberSet holds a feed's subscribers.
type subscriberSet struct {
	// all holds every *subscriber, and relays those that offered to relay, oldest first.
	all    list.List
	relays []*subscriber
	// bytesPerSecond is the rate at which the feed grows.
	bytesPerSecond float64
	measuredBytes  uint64
}

// measureDemand updates the rates of the feed and its subscribers, and returns the subscribers' sum.
func (s *subscriberSet) measureDemand(state feedState, now time.Time, elapsed time.Duration, catchUpDemand float64) float64 {
	s.bytesPerSecond = float64(state.addedBytes-s.measuredBytes) / elapsed.Seconds()
	s.measuredBytes = state.addedBytes
	var total float64
	for element := s.all.Front(); element != nil; element = element.Next() {
		subscriber := element.Value.(*subscriber)
		sentBytes := subscriber.sentBytes.Load()
		subscriber.bytesPerSecond = float64(sentBytes-subscriber.measuredBytes) / elapsed.Seconds()
		if now.Sub(subscriber.subscribedAt) >= settleTime && !subscriber.isLocal {
			subscriber.demand = subscriber.bytesPerSecond
			if subscriber.isCatchingUp(state) {
				// It would take more than it gets, so a slow stream is no sign of spare capacity.
				subscriber.demand = max(subscriber.demand, catchUpDemand)
			}
		}
		subscriber.measuredBytes = sentBytes
		total += subscriber.demand
	}
	return total
}

// listHolders returns the relays that candidate accepts and that hold its next position.
func (s *subscriberSet) listHolders(candidate *subscriber, state feedState) (holders []*subscriber) {
	if candidate.refuseRedirect {
		return nil
	}
	const typicalRecordBytes = 1024
	recordBytes := max(1, (state.addedBytes+typicalRecordBytes)/(state.addedRecords+1))
	from := candidate.next.Load()
	for _, other := range s.relays {
		if other != candidate && other.holdsPosition(from, recordBytes) && !slices.Contains(candidate.failedRelays, other.relay.Address) {
			holders = append(holders, other)
		}
	}
	return holders
}

func (s *subscriber) sharesHost(other *subscriber) bool { return s.host == other.host }

// chooseRelays returns the relays to which candidate can be redirected, the best first, or nil to keep it.
//
// A relay on the candidate's own host is the best, because that stream crosses no
// network. The others are ranked by rendezvous hashing of the candidate's host, which
// spreads hosts evenly and sends the subscribers of one host down the same branch,
// where they find each other.
func (s *subscriberSet) chooseRelays(candidate *subscriber, state feedState) []*api.Relay {
	holders := s.listHolders(candidate, state)
	getRank := func(relay *subscriber) uint64 {
		if relay.sharesHost(candidate) {
			return 0
		}
		return 1 | maphash.Comparable(rankSeed, [2]host{candidate.host, relay.host})
	}
	slices.SortStableFunc(holders, func(a, b *subscriber) int { return cmp.Compare(getRank(a), getRank(b)) })
	// A live relay stays to give the tree its width; the feed's catch-up streams differ in position instead.
	isNeeded := candidate.relay != nil && len(holders) < minFanOut && !candidate.isCatchingUp(state)
	if len(holders) == 0 || (isNeeded && !holders[0].sharesHost(candidate)) {
		return nil
	}
	var relays []*api.Relay
	for _, holder := range holders[:min(len(holders), maxRedirectChoices)] {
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
	isOverBudget := s.demand+candidate.demand > s.budget && candidate.demand >= s.budget*minRedirectShare
	// One stream to each host is enough at any rate: a packet costs more than a hop within the host.
	hasLocalRelay := !candidate.isLocal && slices.ContainsFunc(feed.subscribers.listHolders(candidate, state), candidate.sharesHost)
	if isOverBudget || hasLocalRelay {
		if relays := feed.subscribers.chooseRelays(candidate, state); relays != nil {
			return relays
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
			if relays := feed.subscribers.chooseRelays(candidate, state); relays != nil {
				s.removeSubscriberLocked(feed, candidate)
				shed = append(shed, func() {
					// Prefer the relays that remain over those shed after this subscriber.
					if remaining := feed.subscribers.chooseRelays(candidate, state); remaining != nil {
						relays = remaining
					}
					candidate.redirect <- relays
				})
			}
		}
	}
	for _, sendRedirect := range shed {
		sendRedirect()
	}
}
