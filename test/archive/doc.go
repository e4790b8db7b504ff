// Package archive tests the object store and the controller on real processes.
package archive
