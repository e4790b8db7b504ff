// Package endtoend runs real nodes, Writers, relays and Consumers, with TLS, on a simulated network
// in virtual time. It has only tests.
//
// Disks are temporary directories, and computing takes no virtual time. A killed node loses its
// connections but no unsynced write. The seed selects the faults, loads and keys, but not the runtime's
// order of goroutines and timers, so it repeats a run only approximately. The long run is:
//
//	go test ./internal/testing/simulation/endtoend -seed-count 1000 -timeout 0
//
// Virtual time stops while a goroutine waits for a sync.Mutex. A run would therefore hang if code held
// a contended mutex while it waits for the network, so the connections have no flow control.
package endtoend
