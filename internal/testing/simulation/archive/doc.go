// Package archive simulates three replicas' storage on one object store. It has only tests.
//
// A seeded scheduler runs the production archiver, backfill and compaction. It suspends them at each
// request to the store, and cuts the power at a write to the disk. Consensus is replaced by a fixed
// log that is committed step by step. A seed repeats a run, up to a power loss that keeps a part of the
// unsynced writes: package vfs selects that part in the order of a map. The long run is:
//
//	go test ./internal/testing/simulation/archive -seed-count 5000 -timeout 0
package archive
