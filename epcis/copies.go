package epcis

import (
	"encoding/json"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

// CopyGrouper tells apart the events whose payloads have one SharedContent with an eventID. Only an event's first payload lists all its keys.
type CopyGrouper struct {
	// current is the event of the last payload, and pendingCounts has how often its first payload lists each key that has no copy yet.
	current       ObjectsID
	pendingCounts map[string]int
	// isPartlyListed reports that the first payload of current is missing, or may omit keys.
	isPartlyListed bool
	last           StoredCopy
}

// ObjectsID identifies the objects of the first payload of an event.
type ObjectsID struct {
	objectsHash uint64
	detailsHash string
}

// StoredCopy describes the payload of a stored event for a CopyGrouper.
type StoredCopy struct {
	position    uint64
	index       int
	isEntryFull bool
	key         string
	objects     ObjectsID
	listedKeys  []string
	// mayBeNarrowed reports that the payload lists its own key, and no other but a parent.
	mayBeNarrowed bool
	// hasLongList reports that a list of keys has several elements.
	hasLongList bool
}

// DescribeCopy describes the EPCIS event under key at index of an entry, which has position and size.
func DescribeCopy(position uint64, index int, size EntrySize, key, payload []byte) StoredCopy {
	document := jsonscan.Parse(payload)
	defer document.Release()
	lists := summarizeLists(document.GetRoot())
	stored := StoredCopy{position: position, index: index, isEntryFull: size.isFull(), key: NormalizeIdentifier(string(key)), objects: ObjectsID{lists.objectsHash, lists.detailsHash}}
	var fields eventFields
	_ = json.Unmarshal(payload, &fields) // A member of the wrong type lists no key.
	for _, listed := range fields.listSubjects() {
		if listed.listName != "" {
			stored.listedKeys, stored.hasLongList = append(stored.listedKeys, NormalizeIdentifier(listed.identifier)), stored.hasLongList || listed.index > 0
		}
	}
	stored.mayBeNarrowed = len(stored.listedKeys) != 0 && !slices.ContainsFunc(stored.listedKeys, func(listed string) bool { return listed != stored.key })
	return stored
}

// AssignCopy returns the event of next. The calls must be in the order of the log.
// isUncertain reports that no payload lists next as a part of that event, so it may be another event with one object.
func (g *CopyGrouper) AssignCopy(next StoredCopy) (_ ObjectsID, isUncertain bool) {
	isInSameEntry := next.position == g.last.position
	isAdjacent := isInSameEntry || next.position == g.last.position+1
	switch {
	case next.mayBeNarrowed && g.pendingCounts[next.key] > 0:
		g.pendingCounts[next.key]--
	case next.mayBeNarrowed && isAdjacent && (next.isEntryFull || g.isPartlyListed && (isInSameEntry || g.last.isEntryFull)):
		g.isPartlyListed, isUncertain = true, true
	default:
		// MapEvent shortens the lists of a first payload only if the event fills its entry.
		g.isPartlyListed = next.mayBeNarrowed && (!isInSameEntry || next.index > g.last.index+1) || next.isEntryFull && !next.hasLongList
		g.current, g.pendingCounts = next.objects, map[string]int{}
		for _, key := range next.listedKeys {
			g.pendingCounts[key]++
		}
		g.pendingCounts[next.key]--
	}
	g.last = next
	return g.current, isUncertain
}
