package writerstate

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// canHaveCopies reports whether the flattened copies that name formerKey as an issuer can belong to one of revokedTenures.
// Any broker can grant any key, so below the second level formerKey must have held a grant with the same subject path
// that precedes the shard's final backfill, as the issuer of each copy's original does.
func (q *Query) canHaveCopies(history History, formerKey entry.PublicKey, revokedTenures []tenure) (bool, error) {
	formerTenures, err := history.listTenures(formerKey, q.position)
	if err != nil {
		return false, err
	}
	for _, former := range formerTenures {
		formerPath, err := history.listSubjectPath(former.grant)
		if err != nil {
			return false, err
		}
		if len(formerPath) > 2 && q.hasFinalBackfill {
			if laterBackfills, err := history.Store.FindKind(entry.KindBackfill, former.grant, q.position, 1); err != nil {
				return false, err
			} else if len(laterBackfills) == 0 {
				continue
			}
		}
		for _, revoked := range revokedTenures {
			if revokedPath, err := history.listSubjectPath(revoked.grant); err != nil || slices.Equal(revokedPath, formerPath) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// listSubjectPath returns the subjects of the grant at position and of its ancestors below the root keys.
func (h History) listSubjectPath(position uint64) (subjects []string, _ error) {
	for position != entry.RootGrant {
		issued, err := h.readAssignment(position)
		if err != nil {
			return nil, err
		}
		subjects, position = append(subjects, issued.subject), issued.signerGrant
	}
	return subjects, nil
}
