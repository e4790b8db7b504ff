package proxy

import (
	"maps"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

var queuedDescription = prometheus.NewDesc("chainlog_proxy_queued_appends", "Appends with an idempotency key that wait in the shard's outbox.", []string{"shard"}, nil)

// Metrics is the prometheus.Collector of a proxy.
type Metrics struct {
	appender  *Appender
	durations *prometheus.HistogramVec
}

// NewMetrics returns the metrics of the requests that Instrument sees, and of the queues of appender.
func NewMetrics(appender *Appender) *Metrics {
	options := prometheus.HistogramOpts{Name: "chainlog_proxy_request_duration_seconds", Help: "Time until the response of an authorized request has ended."}
	return &Metrics{appender, prometheus.NewHistogramVec(options, []string{"path", "code"})}
}

// Instrument returns handler with its requests counted under path, which must not come from a request.
func (m *Metrics) Instrument(path string, handler http.HandlerFunc) http.Handler {
	return promhttp.InstrumentHandlerDuration(m.durations.MustCurryWith(prometheus.Labels{"path": path}), handler)
}

// Describe implements prometheus.Collector.
func (m *Metrics) Describe(descriptions chan<- *prometheus.Desc) {
	m.durations.Describe(descriptions)
	descriptions <- queuedDescription
}

// Collect implements prometheus.Collector. It omits an outbox that it cannot read.
func (m *Metrics) Collect(samples chan<- prometheus.Metric) {
	m.durations.Collect(samples)
	m.appender.mutex.Lock()
	uploaders := maps.Clone(m.appender.uploaders)
	m.appender.mutex.Unlock()
	for shard, uploader := range uploaders {
		if count, err := uploader.outbox.CountQueued(); err == nil {
			samples <- prometheus.MustNewConstMetric(queuedDescription, prometheus.GaugeValue, float64(count), string(shard))
		}
	}
}
