package fileutil

import (
	"errors"
	"sync"
	"syscall"
	"time"
)

// spaceErrorLifetime is how long a WriteMonitor reports a space error. Writers retry more often.
const spaceErrorLifetime = time.Second

// IsSpaceError reports whether err means that the disk is full or the user's quota is used up.
func IsSpaceError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// WriteMonitor tells whether writes hang or find no space. The zero value is ready for concurrent use.
type WriteMonitor struct {
	mutex        sync.Mutex
	startTimes   map[*time.Time]struct{}
	spaceErr     error
	spaceErrorAt time.Time
}

// RunWrite returns the result of write, which creates, writes or syncs a file. It waits for a free descriptor.
func (m *WriteMonitor) RunWrite(write func() error) error {
	startTime := time.Now()
	m.mutex.Lock()
	if m.startTimes == nil {
		m.startTimes = map[*time.Time]struct{}{}
	}
	m.startTimes[&startTime] = struct{}{}
	m.mutex.Unlock()
	err := RetryWithoutDescriptors(write)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if delete(m.startTimes, &startTime); IsSpaceError(err) {
		m.spaceErr, m.spaceErrorAt = err, time.Now()
	}
	return err
}

// GetStallDuration returns the age of the oldest running write, or 0.
func (m *WriteMonitor) GetStallDuration() (duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for startTime := range m.startTimes {
		duration = max(duration, time.Since(*startTime))
	}
	return duration
}

// CheckSpace returns the error of a write that has just found no space. Unlike GetFreeBytes, it sees quotas.
func (m *WriteMonitor) CheckSpace() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.spaceErrorAt) > spaceErrorLifetime {
		return nil
	}
	return m.spaceErr
}
