// Package chainlog is the root of a sharded, tamper-evident commit log and the
// verified in-memory views built from it.
//
// Applications import client to append and consume entries, and view to
// maintain state from them. The server and tools are in cmd/chainlog.
package chainlog
