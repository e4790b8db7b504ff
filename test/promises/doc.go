// Package promises checks the promises of docs/reference/guarantees.md on real processes under load and faults.
//
// Package recorder generates the load and records a history.History. Package checker judges it, using
// package spec instead of the product's own decoding and hashing. Command promisecheck runs both
// against a cluster on other machines. The tests here inject the faults, and need Linux.
package promises
