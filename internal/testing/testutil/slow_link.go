package testutil

import (
	"io"
	"net"
	"testing"
	"time"
)

// StartSlowLink returns an address that forwards to target, and passes on each connection's responses at bytesPerSecond.
func StartSlowLink(t *testing.T, target string, bytesPerSecond int64) string {
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(caller net.Conn) {
		defer caller.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, caller) // It ends with either connection.
		}()
		for buffer := make([]byte, 8<<10); err == nil; {
			var count int
			if count, err = server.Read(buffer); err == nil {
				time.Sleep(time.Duration(int64(count) * int64(time.Second) / bytesPerSecond))
				_, err = caller.Write(buffer[:count])
			}
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go forwardConnection(caller)
		}
	}()
	return listener.Addr().String()
}
