package view

import (
	"context"
	"slices"
	"sync"
)

// failureList holds the failures of a View that still apply, the earliest first.
type failureList struct {
	mutex    sync.Mutex
	failures []*error
	// added is closed and replaced by each addFailure.
	added chan struct{}
}

// addFailure returns the function that removes err again.
func (l *failureList) addFailure(err error) (removeFailure func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.added)
	l.failures, l.added = append(l.failures, &err), make(chan struct{})
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.failures = slices.DeleteFunc(l.failures, func(other *error) bool { return other == &err })
	}
}

// getFirstFailure returns the earliest failure, or else a channel that the next one closes.
func (l *failureList) getFirstFailure() (<-chan struct{}, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.failures) == 0 {
		return l.added, nil
	}
	return nil, *l.failures[0]
}

// WaitForFailure returns the reason for which the first shard stopped, such as a
// fork or a revoked read permission, or nil when ctx ends first. A stopped shard
// refuses reads; the others carry on. Unreachable nodes are no failure, nor is a
// shard of Options.FollowedCountries that has started again.
func (v *View) WaitForFailure(ctx context.Context) error {
	for {
		added, err := v.failures.getFirstFailure()
		if err != nil {
			return err
		}
		select {
		case <-added:
		case <-ctx.Done():
			return nil
		}
	}
}
