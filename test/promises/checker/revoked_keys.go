package checker

import (
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// revokeKey ends the grants that a revoke_key entry covers. The bar on new grants is not modelled.
func (t *grantTable) revokeKey(e *spec.Entry) error {
	if e.Revoker == (spec.PublicKey{}) && !t.hasRequiredKeys(e, t.grants[0]) ||
		e.Revoker != (spec.PublicKey{}) && (len(e.Signatures) != 1 || e.Signatures[0].Key != e.Revoker) {
		return errors.New("the revocation lacks its signer's signature")
	}
	for _, target := range t.grants {
		if target.Key != e.RevokedKey && !slices.Contains(target.formerKeys, e.RevokedKey) {
			continue
		}
		target.isRevoked = target.isRevoked || target.Key == e.RevokedKey && e.Revoker == e.RevokedKey
		for ancestor := target.parent; ancestor != nil; ancestor = ancestor.parent {
			target.isRevoked = target.isRevoked || ancestor.Key == e.Revoker
		}
	}
	return nil
}

// checkRevokedKeys checks that a country-wide revocation has reached the shard, whichever shard saved it.
func (c *shardChecker) checkRevokedKeys() {
	for _, key := range c.RevokedKeys {
		for position, held := range c.log.grants.grants {
			if held.Key != key {
				continue
			}
			if c.report.Counts["revoked_grants"]++; !held.isRevoked {
				c.reportViolation(Authority, "grant %d is live, although its key %x was revoked in the whole country", position, key)
			}
		}
	}
}

// recordRotation keeps the keys that have controlled target since its last rotation by an ancestor.
func (t *grantTable) recordRotation(target, signer *grant) {
	if target.formerKeys = append(target.formerKeys, target.Key); signer != target || !t.isTrackingKeys {
		target.formerKeys = nil
	}
}
