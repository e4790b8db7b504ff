package raftlog

import "github.com/ridgeway-exchange/chainlog/internal/registry"

// RecordRestrictions keeps restrictions in force through a loss of the node's copy of the registry, unless later
// ones are recorded. It does not wait: the change is durable once any later record is.
func (l *Log) RecordRestrictions(restrictions registry.Restrictions) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	known := l.GetRestrictionsAfter(0)
	if restrictions.EpochNumber > known.EpochNumber || restrictions.Position >= known.Position && !restrictions.IsEquivalent(known) {
		l.storeRestrictions(restrictions)
	}
}

// ReplaceRestrictions is RecordRestrictions that also replaces later ones.
func (l *Log) ReplaceRestrictions(restrictions registry.Restrictions) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.storeRestrictions(restrictions)
}

// storeRestrictions requires l.mutex.
func (l *Log) storeRestrictions(restrictions registry.Restrictions) {
	l.identity.Restrictions = &restrictions
	l.restrictions.Store(&restrictions)
	l.identity.appendTo(l.wal, func(error) {}) // wal.Options.OnFailure reports an error
}

// GetRestrictionsAfter returns the recorded restrictions if a registry at position may lack them, and otherwise the zero value.
func (l *Log) GetRestrictionsAfter(position uint64) registry.Restrictions {
	if known := l.restrictions.Load(); known != nil && known.Position > position {
		return *known
	}
	return registry.Restrictions{}
}
