package main

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/monitoring"
)

// serveMetrics serves /metrics, /livez and /readyz over plain HTTP on the value
// of --metrics-listen, unless that is empty, until stop is called with the command's result. After an
// integrity failure, which no restart cures, stop waits until ctx ends, so that scrapes see it.
func (app *application) serveMetrics(ctx context.Context, address string, checkReadiness func() error, metrics ...prometheus.Collector) (stop func(error), err error) {
	if address == "" {
		return func(error) {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, newUsageError("--metrics-listen: %v", err)
	}
	var failure atomic.Pointer[error]
	getFailure := func() error {
		if cause := failure.Load(); cause != nil {
			return *cause
		}
		return checkReadiness()
	}
	failureOptions := prometheus.GaugeOpts{Name: "chainlog_integrity_failure", Help: "Whether a fork or another integrity failure has stopped the process or one of its shards."}
	failureGauge := prometheus.NewGaugeFunc(failureOptions, func() float64 {
		if entry.GetCode(getFailure()).IsIntegrityFailure() {
			return 1
		}
		return 0
	})
	server := monitoring.NewServer(monitoring.Options{
		Collectors:     append(metrics, failureGauge),
		CheckReadiness: getFailure,
		// A view or relay exits on any failure that a restart could cure, so an answer shows that it is live.
		CheckLiveness: func() error { return nil },
	})
	go func() { _ = server.Serve(listener) }() // Serve retries temporary errors, and ends with Close.
	return func(result error) {
		if entry.GetCode(result).IsIntegrityFailure() {
			failure.Store(&result)
			app.newLogger().Error("stopped; the process reports this failure in its metrics until it is interrupted", "error", result)
			<-ctx.Done()
		}
		_ = server.Close()
	}, nil
}
