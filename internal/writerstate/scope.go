package writerstate

import "github.com/ridgeway-exchange/chainlog/entry"

// Scope is the set of grants whose events a key with entry.PermissionReadOwn may read. It is not safe for concurrent use.
type Scope struct {
	history History
	// isOwn and isIssuer are indexed by the results of findOriginalGrant, for the key's grants and for their ancestors.
	isOwn, isIssuer map[uint64]bool
	// isCovered caches CoversGrant.
	isCovered map[uint64]bool
	// FirstPosition is at or before every covered grant.
	FirstPosition uint64
}

// BuildScope returns the scope of grants: they, their renewals, and the descendants of those, whether or not they have ended.
func (h History) BuildScope(grants []uint64) (*Scope, error) {
	scope := &Scope{history: h, isOwn: map[uint64]bool{}, isIssuer: map[uint64]bool{}, isCovered: map[uint64]bool{entry.RootGrant: false}}
	for index, grant := range grants {
		path, err := h.listOriginalPath(grant)
		if err != nil {
			return nil, err
		}
		if scope.isOwn[path[0]] = true; index == 0 || path[0] < scope.FirstPosition {
			scope.FirstPosition = path[0]
		}
		for _, issuer := range path[1:] {
			scope.isIssuer[issuer] = true
		}
	}
	return scope, nil
}

// CoversGrant reports whether the events under grant are in the scope.
func (s *Scope) CoversGrant(grant uint64) (bool, error) {
	isCovered, found := s.isCovered[grant]
	if found {
		return isCovered, nil
	}
	path, err := s.history.listOriginalPath(grant)
	if err != nil {
		return false, err
	}
	for _, original := range path {
		isCovered = isCovered || s.isOwn[original]
	}
	s.isCovered[grant] = isCovered
	return isCovered, nil
}

// CoversEvents reports whether record is an entry of events under a covered grant.
func (s *Scope) CoversEvents(record entry.Record) (bool, error) {
	if header, err := entry.DecodeHeader(record.Data); err == nil && header.Kind == entry.KindEvents && header.Grant < record.Position {
		return s.CoversGrant(header.Grant)
	}
	return false, nil
}

// CoversRecord is CoversEvents, extended to the entries that create a covered grant or one of its issuers.
func (s *Scope) CoversRecord(record entry.Record) (bool, error) {
	if decoded, err := entry.Decode(record.Data); err != nil || decoded.GetAuthorityEntry().GetCreatedGrant() == nil {
		return s.CoversEvents(record)
	}
	original, err := s.history.findOriginalGrant(record.Position)
	if err != nil || s.isIssuer[original] {
		return err == nil, err
	}
	return s.CoversGrant(record.Position)
}

// listOriginalPath returns the results of findOriginalGrant for grant and its ancestors, without the root keys.
func (h History) listOriginalPath(grant uint64) (path []uint64, _ error) {
	for grant != entry.RootGrant {
		original, err := h.findOriginalGrant(grant)
		if err != nil {
			return nil, err
		}
		issued, err := h.readAssignment(grant)
		if err != nil {
			return nil, err
		}
		path, grant = append(path, original), min(issued.signerGrant, grant-1)
	}
	return path, nil
}

// findOriginalGrant returns the first grant of the chain of renewals that grant belongs to. A grant renews an earlier one that has its
// subject and was last given to its key, if their parents are equal or renewals. Anyone can issue or rotate a grant to any key and choose
// its children's subjects, so no two of those conditions suffice.
func (h History) findOriginalGrant(grant uint64) (uint64, error) {
	if cached, found := h.Index.originalGrants.Load(grant); found {
		return cached.(uint64), nil
	} else if grant == entry.RootGrant {
		return grant, nil
	}
	original, err := h.findRenewedGrant(grant)
	if err == nil && original != grant {
		original, err = h.findOriginalGrant(original)
	}
	if err == nil {
		h.Index.originalGrants.Store(grant, original)
	}
	return original, err
}

// findRenewedGrant returns the earliest grant that grant renews, or else grant.
func (h History) findRenewedGrant(grant uint64) (uint64, error) {
	issued, err := h.readAssignment(grant)
	if err != nil {
		return 0, err
	}
	parent, err := h.findOriginalGrant(min(issued.signerGrant, grant-1))
	if err != nil {
		return 0, err
	}
	tenures, err := h.listTenures(issued.key, grant-1)
	if err != nil {
		return 0, err
	}
	for _, earlier := range tenures {
		candidate, err := h.readAssignment(earlier.grant)
		if err != nil {
			return 0, err
		} else if len(earlier.laterRotations) != 0 || candidate.subject != issued.subject {
			continue
		}
		if candidateParent, err := h.findOriginalGrant(candidate.signerGrant); err != nil || candidateParent == parent {
			return earlier.grant, err
		}
	}
	return grant, nil
}
