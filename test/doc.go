// Package test holds the tests that span packages. Most of them start real node and view processes.
// The subdirectories hold more of them, so that no package comes near the timeout of go test.
package test
