// Package test holds the tests that span packages. Most of them start real node and view processes.
package test
