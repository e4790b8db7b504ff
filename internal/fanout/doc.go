// Package fanout has the simulation of its subpackages, which carry a shard's pages from the replicas to
// every consumer. docs/reference/fanout.md describes the design.
package fanout
