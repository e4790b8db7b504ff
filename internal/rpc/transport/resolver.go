package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// freshAnswerDelay is how long a dial waits for a lookup if it has an earlier answer. It fits in every caller's timeout.
	freshAnswerDelay = 100 * time.Millisecond
	// maxResolvedHostCount bounds the answers for the names that peers advertise.
	maxResolvedHostCount = 4096
)

// resolver keeps slow or failing nameservers out of the timeouts of calls. Each dial starts a lookup, which outlasts the dial.
// The dial uses that lookup's answer if it is quick, and otherwise the host's latest answer. Servers are authenticated by
// key, so an outdated address only fails that dial.
type resolver struct {
	lookUp  func(ctx context.Context, network, host string) ([]netip.Addr, error)
	lookups singleflight.Group

	mutex   sync.Mutex
	answers map[string][]netip.Addr
}

func (r *resolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	r.mutex.Lock()
	latest := r.answers[host]
	r.mutex.Unlock()
	var fallback <-chan time.Time
	if latest != nil {
		fallback = time.After(freshAnswerDelay)
	}
	select {
	case result := <-r.lookups.DoChan(host, func() (any, error) { return r.updateAnswer(host) }):
		if failure, isFailure := errors.AsType[*net.DNSError](result.Err); isFailure && !failure.IsNotFound && latest != nil {
			return latest, nil
		}
		return result.Val.([]netip.Addr), result.Err
	case <-fallback:
		return latest, nil
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no nameserver has answered", Name: host, IsTimeout: true}
	}
}

func (r *resolver) updateAnswer(host string) ([]netip.Addr, error) {
	// The system's configuration bounds the lookup.
	addresses, err := r.lookUp(context.Background(), "ip", host)
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.answers == nil || len(r.answers) >= maxResolvedHostCount {
			r.answers = map[string][]netip.Addr{}
		}
		r.answers[host] = addresses
	}
	return addresses, err
}

// getHostName returns the host and port of address, or "" for the host unless that is a name.
func getHostName(address string) (host, port string) {
	host, port, _ = net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); err == nil {
		return "", port
	}
	return host, port
}

// dialAddress connects to the first IP address of address's host that accepts. It adds the next after a failure or connectDelay.
func (r *resolver) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	host, port := getHostName(address)
	if host == "" {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	addresses, firstErr := r.resolveHost(ctx, host)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		conn net.Conn
		err  error
	}
	attempts, hasReturned := make(chan attempt), make(chan struct{})
	defer close(hasReturned)
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		var next <-chan time.Time
		if startedCount < len(addresses) {
			target := net.JoinHostPort(addresses[startedCount].Unmap().String(), port)
			startedCount, next = startedCount+1, time.After(connectDelay)
			go func() {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", target)
				select {
				case attempts <- attempt{conn, err}:
				case <-hasReturned:
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case ended := <-attempts:
			if ended.err == nil {
				return ended.conn, nil
			}
			failedCount, firstErr = failedCount+1, cmp.Or(firstErr, ended.err)
		case <-next:
		}
	}
	return nil, firstErr
}

// resolveMajority looks up the host names of addresses, and returns once that has ended for a majority of addresses, or ctx has.
func (r *resolver) resolveMajority(ctx context.Context, addresses []string) {
	ended := make(chan struct{}, len(addresses))
	for _, address := range addresses {
		go func() {
			if host, _ := getHostName(address); host != "" {
				_, _ = r.resolveHost(ctx, host) // A dial reports the error.
			}
			ended <- struct{}{}
		}()
	}
	for range min(len(addresses), len(addresses)/2+1) {
		<-ended
	}
}
