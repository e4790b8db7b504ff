package main

import "runtime"

// heapBallastBytes has the size of the heap ballast of each command that streams entries. A ballast
// is never touched, so it takes no memory itself. It lets that much more garbage gather between
// collections, which a small live heap would otherwise start many times a second. A higher GOGC
// would also multiply a large heap. See journal/server-hot-path.md and journal/width.md.
var heapBallastBytes = map[string]int{
	"serve":  128 << 20,
	"append": 64 << 20, "audit": 64 << 20, "backup": 64 << 20, "export": 64 << 20,
	"history": 64 << 20, "read": 64 << 20, "restore": 64 << 20,
}

// allocateHeapBallast allocates the ballast of the named command, if it has one.
func allocateHeapBallast(commandName string) (release func()) {
	ballast := make([]byte, heapBallastBytes[commandName])
	return func() { runtime.KeepAlive(ballast) }
}
