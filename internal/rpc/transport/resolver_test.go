package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSlowNameserverDelaysOnlyTheFirstLookup(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const lookupTime = 5 * time.Second
		var lastByte atomic.Int32
		var failure atomic.Pointer[net.DNSError]
		r := &resolver{lookUp: func(_ context.Context, _, host string) ([]netip.Addr, error) {
			if err := failure.Load(); err != nil {
				return nil, err
			} else if time.Sleep(lookupTime); host == "silent.test" {
				time.Sleep(lookupTime)
			}
			return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, byte(lastByte.Load())})}, nil
		}}
		resolve := func(host string) (string, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
			defer cancel()
			addresses, err := r.resolveHost(ctx, host)
			if err != nil {
				return "", err
			}
			return addresses[0].String(), nil
		}
		requireAddress := func(expected string) {
			t.Helper()
			if actual, err := resolve("a.test"); actual != expected {
				t.Errorf("the address is %q and the error %v, expected %q", actual, err, expected)
			}
		}
		if _, err := resolve("a.test"); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "nameserver") {
			t.Errorf("the first lookup gave %v, expected a timeout that names the nameserver", err)
		}
		startTime := time.Now()
		if r.resolveMajority(t.Context(), []string{"a.test:1", "silent.test:1", "10.0.0.1:1"}); time.Since(startTime) > lookupTime {
			t.Errorf("the majority took %v, expected at most %v", time.Since(startTime), lookupTime)
		}
		lastByte.Store(7)
		requireAddress("127.0.0.0")
		time.Sleep(2 * lookupTime)
		failure.Store(&net.DNSError{IsTemporary: true})
		requireAddress("127.0.0.7")
		failure.Store(&net.DNSError{IsNotFound: true})
		requireAddress("")
	})
}

func TestDialTriesEachAddressOfAName(t *testing.T) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	r := &resolver{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
		// The zero address does not parse, so that attempt fails without a packet.
		return []netip.Addr{{}, netip.MustParseAddr("::ffff:127.0.0.1")}, nil
	}}
	conn := testutil.Must(r.dialAddress(t.Context(), "node.test:"+port))
	defer conn.Close()
	if actual := conn.RemoteAddr().String(); actual != listener.Addr().String() {
		t.Errorf("the connection is to %s, expected %s", actual, listener.Addr())
	}
}
