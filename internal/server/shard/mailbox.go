package shard

import (
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/server/schedule"
)

// mailbox passes functions to a task without blocking the sender. Each kind of sender has
// its own bound: the append budget, Runner.inboundBytes, or a caller that waits for its answer.
type mailbox struct {
	task *schedule.Task
	// running is the receiver's buffer, which it swaps with calls.
	running []func()

	mutex    sync.Mutex
	calls    []func()
	isClosed bool
}

// post queues call, or returns false if the mailbox is closed.
func (m *mailbox) post(call func()) bool {
	defer m.task.Schedule()
	return m.addCall(call)
}

// postAndRun is post with schedule.Task.RunOrSchedule.
func (m *mailbox) postAndRun(call func()) bool {
	defer m.task.RunOrSchedule()
	return m.addCall(call)
}

func (m *mailbox) addCall(call func()) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isClosed {
		m.calls = append(m.calls, call)
	}
	return !m.isClosed
}

// runCalls runs the queued functions in order.
func (m *mailbox) runCalls() {
	m.mutex.Lock()
	m.calls, m.running = m.running[:0], m.calls
	m.mutex.Unlock()
	for _, call := range m.running {
		call()
	}
	clear(m.running)
}

// close stops the task, refuses further functions and runs the queued ones.
func (m *mailbox) close() {
	m.task.Stop()
	m.mutex.Lock()
	m.isClosed = true
	m.mutex.Unlock()
	m.runCalls()
}
