package rowstore

import "sync"

// spinCount is the number of attempts on a held spinningMutex before a goroutine parks: a few microseconds.
const spinCount = 2000

// spinningMutex is a sync.RWMutex for critical sections much shorter than a
// wake-up. A plain one parks the writer behind any reader, and then every new
// reader until the scheduler has run the writer again.
type spinningMutex struct{ sync.RWMutex }

func (m *spinningMutex) Lock() {
	if !trySpinning(m.TryLock) {
		m.RWMutex.Lock()
	}
}

func (m *spinningMutex) RLock() {
	if !trySpinning(m.TryRLock) {
		m.RWMutex.RLock()
	}
}

func trySpinning(tryLock func() bool) bool {
	for range spinCount {
		if tryLock() {
			return true
		}
	}
	return false
}
