package rowstore

import (
	"fmt"
	"math"
	"slices"
)

// page lists the rows whose first event lies in one range of the log. A row
// never changes its page, so a snapshot re-encodes only the pages that changed.
type page struct {
	// version is the Store's commitCount at the last change to a row of the page.
	version uint64
	// minExpiry is a lower bound of the members' expiry times.
	minExpiry uint32
	// minCreation and maxCreation enclose the FirstPosition of every member.
	minCreation, maxCreation uint64
	members                  []member
}

// member refers to a row by fingerprint, which stays valid when the record moves.
// It repeats the expiry so that a scan for expired rows reads no record.
type member struct {
	fingerprint fingerprint
	expiry      uint32
}

func (p *page) setExpiry(memberIndex int, expiry uint32) {
	p.members[memberIndex].expiry = expiry
	if expiry != 0 {
		p.minExpiry = min(p.minExpiry, expiry)
	}
}

// trimMembers drops the unused capacity of the member list once it exceeds an eighth.
func (p *page) trimMembers() {
	if cap(p.members) > len(p.members)+len(p.members)/8+8 {
		p.members = append(make([]member, 0, len(p.members)), p.members...)
	}
}

// addMember returns the page with the given number and the index of its new member.
func (s *Store) addMember(number uint32, f fingerprint) (*page, int) {
	p := s.pages[number]
	if p == nil {
		p = &page{minExpiry: math.MaxUint32}
		s.pages[number] = p
	}
	if s.growingPage != p && s.growingPage != nil {
		s.growingPage.trimMembers()
	}
	s.growingPage = p
	if len(p.members) > math.MaxUint16 {
		panic(fmt.Sprintf("rowstore: page %d has more than %d rows", number, len(p.members)))
	}
	p.members = append(p.members, member{fingerprint: f})
	return p, len(p.members) - 1
}

// removeMember moves the last member of the page into the hole at memberIndex.
func (s *Store) removeMember(number uint32, memberIndex int) {
	p := s.pages[number]
	last := len(p.members) - 1
	if memberIndex != last {
		s.findMember(number, p, last).setMemberIndex(memberIndex)
		p.members[memberIndex] = p.members[last]
	}
	p.members, p.version = slices.Delete(p.members, last, last+1), s.commitCount
	if last == 0 {
		delete(s.pages, number)
	} else if p != s.growingPage {
		p.trimMembers()
	}
}

func (s *Store) findMember(number uint32, p *page, memberIndex int) record {
	f := p.members[memberIndex].fingerprint
	found, _, _ := s.getTable(f).findLocation(f, func(candidate location) bool {
		r := s.getRecord(candidate)
		return r.getPage() == number && r.getMemberIndex() == memberIndex
	})
	return s.getRecord(found)
}
