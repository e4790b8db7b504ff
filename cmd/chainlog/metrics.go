package main

import (
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ridgeway-exchange/chainlog/internal/monitoring"
)

// serveMetrics serves /metrics, /livez and /readyz over plain HTTP on the value
// of --metrics-listen, unless that is empty, until stop is called.
func serveMetrics(address string, checkReadiness func() error, metrics ...prometheus.Collector) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, newUsageError("--metrics-listen: %v", err)
	}
	server := monitoring.NewServer(monitoring.Options{
		Collectors: metrics, CheckReadiness: checkReadiness,
		// A view or relay exits on any failure that a restart could cure, so an answer shows that it is live.
		CheckLiveness: func() error { return nil },
	})
	go func() { _ = server.Serve(listener) }() // Serve retries temporary errors, and ends with Close.
	return func() { _ = server.Close() }, nil
}
