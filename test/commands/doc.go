// Package commands tests the command line, its installation and the examples in the documents.
package commands
