// Package topology shapes the tree of one stripe. It performs no I/O.
package topology

import (
	"cmp"
	"slices"
)

// Source is the parent of the members that receive the stripe from its replica.
const Source uint64 = 0

// Member is a subscriber.
type Member struct {
	// ID is unique, and not Source.
	ID      uint64
	Machine string
	// Capacity is the number of other machines that the member can feed; 0 if it accepts no connections.
	Capacity int
	// Rank orders the candidates for relaying, the lowest first. Tiebreak decides among equals.
	Rank     int
	Tiebreak uint64
	// IsSilent marks a member that is probably gone. It keeps a parent, but feeds no other machine and uses no capacity.
	IsSilent bool
}

// Tree has one edge into each machine. The zero value is empty.
type Tree struct {
	// Parents maps the ID of each member to its parent's.
	Parents map[uint64]uint64
	// relays feed other machines, and are in breadth-first order.
	relays []uint64
}

// Rebuild returns a shallow tree of members with few relays, keeping what it can of t's edges. The source
// feeds rootCount machines, and further ones only if the members' capacity does not suffice.
func (t Tree) Rebuild(members []Member, rootCount int) Tree {
	next := Tree{Parents: make(map[uint64]uint64, len(members))}
	receivers := next.attachLocalMembers(t.sortCandidates(members))
	silent := slices.DeleteFunc(slices.Clone(receivers), func(member Member) bool { return !member.IsSilent })
	receivers = slices.DeleteFunc(receivers, func(member Member) bool { return member.IsSilent })
	relayCount := 0
	for capacity := rootCount; capacity < len(receivers) && receivers[relayCount].Capacity > 0; relayCount++ {
		capacity += receivers[relayCount].Capacity
	}
	next.relays = t.assignSlots(receivers[:relayCount])

	spareCounts, parents := map[uint64]int{Source: rootCount}, slices.Concat([]uint64{Source}, next.relays)
	for _, relay := range receivers[:relayCount] {
		spareCounts[relay.ID] = relay.Capacity
	}
	attachToShallowest := func(id uint64) {
		for len(parents) > 0 && spareCounts[parents[0]] == 0 {
			parents = parents[1:]
		}
		if next.Parents[id] = Source; len(parents) > 0 {
			next.Parents[id] = parents[0]
			spareCounts[parents[0]]--
		}
	}
	for _, id := range next.relays {
		attachToShallowest(id)
	}
	var detached []uint64
	for _, leaf := range receivers[relayCount:] {
		if parent, found := t.Parents[leaf.ID]; found && spareCounts[parent] > 0 {
			next.Parents[leaf.ID] = parent
			spareCounts[parent]--
		} else {
			detached = append(detached, leaf.ID)
		}
	}
	for _, id := range detached {
		attachToShallowest(id)
	}
	for index, leaf := range silent {
		if next.Parents[leaf.ID] = Source; slices.Contains(next.relays, t.Parents[leaf.ID]) {
			next.Parents[leaf.ID] = t.Parents[leaf.ID]
		} else if len(next.relays) > 0 {
			next.Parents[leaf.ID] = next.relays[index%len(next.relays)]
		}
	}
	return next
}

// sortCandidates returns members with the best relays first. Within a rank, t's relays are preferred.
func (t Tree) sortCandidates(members []Member) []Member {
	relayPriorities := make(map[uint64]int, len(t.relays))
	for _, id := range t.relays {
		relayPriorities[id] = 1
	}
	return slices.SortedFunc(slices.Values(members), func(a, b Member) int {
		return cmp.Or(min(b.Capacity, 1)-min(a.Capacity, 1), a.Rank-b.Rank, relayPriorities[b.ID]-relayPriorities[a.ID], cmp.Compare(a.Tiebreak, b.Tiebreak), cmp.Compare(a.ID, b.ID))
	})
}

// attachLocalMembers returns the first member of each machine, and makes it the parent of the others there.
func (t Tree) attachLocalMembers(members []Member) (receivers []Member) {
	receiverIDs := make(map[string]uint64, len(members))
	for _, member := range members {
		if id, found := receiverIDs[member.Machine]; found {
			t.Parents[member.ID] = id
			continue
		}
		if receivers = append(receivers, member); member.Capacity > 0 {
			receiverIDs[member.Machine] = member.ID
		}
	}
	return receivers
}

// assignSlots orders relays so that those of t keep their index where it still exists.
func (t Tree) assignSlots(relays []Member) []uint64 {
	slots := make([]uint64, len(relays))
	var unassigned []uint64
	for _, relay := range relays {
		if index := slices.Index(t.relays, relay.ID); index >= 0 && index < len(slots) {
			slots[index] = relay.ID
		} else {
			unassigned = append(unassigned, relay.ID)
		}
	}
	for index := range slots {
		if slots[index] == Source {
			slots[index], unassigned = unassigned[0], unassigned[1:]
		}
	}
	return slots
}
