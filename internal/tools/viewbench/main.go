// Command viewbench measures the CPU time and the page faults that one custody view spends on an event.
// The source only copies prepared bytes, so it needs little CPU and feeds several views the same log at once.
//
//	viewbench generate -directory D    writes a signed log of the benchmark's workload (2.3 GB by default)
//	viewbench serve -directory D       serves that log from three nodes, as whole pages and then, unless its groups are small, as six stripes
//	viewbench view -directory D        runs one view against that source, and prints each phase's cost
//
// compare.sh runs the views of several builds at the same time, and prints their ratios.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"testing"
)

const (
	signerCount = 3200
	readerCount = 16
	stripeCount = 6
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("expected generate, serve or view as the first argument")
	}
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	directory := flags.String("directory", ".", "directory of the log and of the control file")
	switch os.Args[1] {
	case "generate":
		options := parseLogOptions(flags, os.Args[2:])
		generateLog(*directory, options)
	case "serve":
		requireNoError(flags.Parse(os.Args[2:]))
		startSource(processTB{}, *directory)
		fmt.Println("ready")
		select {}
	case "view":
		options := parseViewOptions(flags, os.Args[2:])
		measureView(os.Stdout, *directory, options)
	default:
		log.Fatalf("first argument is %q, expected generate, serve or view", os.Args[1])
	}
}

// requireNoError panics, so that deferred calls delete the view's files.
func requireNoError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

// processTB lets the packages of internal/testing run outside a test.
type processTB struct{ testing.TB }

func (processTB) Helper()                                {}
func (processTB) Cleanup(func())                         {}
func (processTB) Context() context.Context               { return context.Background() }
func (processTB) Fatal(values ...any)                    { log.Panic(values...) }
func (processTB) Fatalf(format string, arguments ...any) { log.Panicf(format, arguments...) }
func (processTB) Errorf(format string, arguments ...any) { log.Printf(format, arguments...) }
