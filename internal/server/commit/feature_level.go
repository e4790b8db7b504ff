package commit

import "github.com/ridgeway-exchange/chainlog/entry"

// checkFeatureLevel refuses an entry that needs more than level. The refusal is retriable, since this node's copy of the registry may lag.
func checkFeatureLevel(e *entry.Entry, level entry.FeatureLevel) *entry.Error {
	if requiredLevel := e.GetFeatureLevel(); requiredLevel > level {
		return entry.Errorf(entry.CodeNotReady, "this %s entry needs feature level %d, and this node's registry has level %d; see 'chainlog upgrade status'", e.Kind, requiredLevel, level)
	}
	return nil
}
