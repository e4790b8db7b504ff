// Package monitoring serves the metrics and the probes of a node, a view or a relay over plain HTTP.
package monitoring

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 5 * time.Minute
)

// Options configures NewServer.
type Options struct {
	// Collectors supply /metrics, beside the metrics of the Go runtime and the process.
	Collectors []prometheus.Collector
	// CheckLiveness and CheckReadiness decide /livez and /readyz: an error gives status 503.
	CheckLiveness, CheckReadiness func() error
	// EnableProfiling adds /debug/pprof/.
	EnableProfiling bool
}

// NewServer returns a server of /metrics, /livez and /readyz.
func NewServer(options Options) *http.Server {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(options.Collectors...)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /livez", newProbeHandler(options.CheckLiveness))
	mux.Handle("GET /readyz", newProbeHandler(options.CheckReadiness))
	if options.EnableProfiling {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return &http.Server{Handler: mux, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, ConnState: newConnectionLimiter()}
}

func newProbeHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}
