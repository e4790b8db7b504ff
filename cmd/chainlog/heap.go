package main

import (
	"runtime"

	"github.com/ridgeway-exchange/chainlog/internal/heap"
)

const minHeadroomBytes = 64 << 20

// keepHeapHeadroom spaces the garbage collections of the commands that stream entries.
func keepHeapHeadroom(commandName string) {
	switch commandName {
	case "serve":
		heap.KeepHeadroom(minHeadroomBytes, min(uint64(runtime.GOMAXPROCS(0))*128<<20, 1<<30))
	case "append", "audit", "backup", "export", "history", "read", "restore":
		heap.KeepHeadroom(minHeadroomBytes, minHeadroomBytes)
	}
}
