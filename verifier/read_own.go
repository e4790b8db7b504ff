package verifier

import "github.com/ridgeway-exchange/chainlog/entry"

// ListReadOwnGrants returns the grants of key that allow read-own, and that are live as HasPermission judges it.
func (v *Verifier) ListReadOwnGrants(key entry.PublicKey, timestamp int64) (grants []entry.GrantState) {
	for _, grant := range v.authority.ListGrantsOf(key) {
		if grant.IsLive(max(timestamp, v.timestamp)) && grant.Permissions.AddImplied().Contains(entry.PermissionReadOwn) {
			grants = append(grants, grant.Clone().GrantState)
		}
	}
	return grants
}
