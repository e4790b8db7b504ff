package relay

import "github.com/prometheus/client_golang/prometheus"

// MismatchedFragmentsHelp describes feed.Statistics.MismatchedFragmentCount in the metrics of relays and views.
const MismatchedFragmentsHelp = "Fragments that differ from their hash, or from the first encoding that arrived of the same entries."

// NewCollectors returns the relay's Prometheus metrics.
func (r *Relay) NewCollectors() []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "chainlog_relay_subscribers", Help: "Open tail streams."},
			func() float64 { return float64(r.GetStatistics().SubscriberCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "chainlog_relay_sent_bytes_total", Help: "Bytes of pages and snapshot chunks sent."},
			func() float64 { return float64(r.GetStatistics().SentBytes) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "chainlog_relay_redirects_total", Help: "Subscribers redirected to other relays."},
			func() float64 { return float64(r.GetStatistics().RedirectCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "chainlog_relay_mismatched_fragments_total", Help: MismatchedFragmentsHelp},
			func() float64 { return float64(r.GetStatistics().MismatchedFragmentCount) }),
	}
}
