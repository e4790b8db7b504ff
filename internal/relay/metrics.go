package relay

import "github.com/prometheus/client_golang/prometheus"

// NewCollectors returns the relay's Prometheus metrics.
func (r *Relay) NewCollectors() []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "chainlog_relay_subscribers", Help: "Open tail streams."},
			func() float64 { return float64(r.GetStatistics().SubscriberCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "chainlog_relay_sent_bytes_total", Help: "Bytes of pages and snapshot chunks sent."},
			func() float64 { return float64(r.GetStatistics().SentBytes) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "chainlog_relay_redirects_total", Help: "Subscribers redirected to other relays."},
			func() float64 { return float64(r.GetStatistics().RedirectCount) }),
	}
}
