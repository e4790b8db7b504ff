// Package simulation tests package replica on a simulated network, clock and disk. It has only
// tests. A seed determines a whole run, so a failure is reproduced by its seed:
//
//	go test ./internal/testing/simulation -run 'TestRandomFaults$' -first-seed 17 -seed-count 1 -print-trace
//
// The long runs are:
//
//	go test ./internal/testing/simulation -run 'TestRandomFaults$' -seed-count 100000 -timeout 0
//	go test ./internal/testing/simulation -run TestRandomFaultsWhileReplicasJoin -seed-count 10000 -timeout 0
//
// Its subdirectory archive simulates the object store, and endtoend the path from Writers to Consumers.
package simulation
