// Package split tests the opening of a port on real processes.
package split
