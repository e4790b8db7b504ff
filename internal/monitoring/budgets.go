package monitoring

import (
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/budget"
)

// maxConnectionCount keeps the listener's callers from taking the descriptors of storage.
const maxConnectionCount = 64

// newConnectionLimiter returns an http.Server.ConnState under which a new connection replaces the oldest.
func newConnectionLimiter() func(net.Conn, http.ConnState) {
	pool := budget.NewPool(budget.Limits{Resource: "monitoring connections", Capacity: maxConnectionCount, AnonymousShare: maxConnectionCount})
	var leases sync.Map
	return func(conn net.Conn, state http.ConnState) {
		closeConnection := func() { _ = conn.Close() } // It may be closed already.
		if state == http.StateNew {
			lease := pool.NewLease(budget.Anonymous, budget.Deadline{Grace: time.Second}, closeConnection)
			if leases.Store(conn, lease); lease.TryAcquire(1) != nil {
				closeConnection()
			}
		}
		if state == http.StateClosed {
			lease, _ := leases.LoadAndDelete(conn)
			lease.(*budget.Lease).Release()
		}
	}
}

// NewBudgetCollector returns the metrics chainlog_budget_* of pools.
func NewBudgetCollector(pools []*budget.Pool) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for _, pool := range pools {
			usage := pool.GetUsage()
			emitMetric := func(name, help string, valueType prometheus.ValueType, value float64) {
				description := prometheus.NewDesc("chainlog_budget_"+name, help, []string{"resource"}, nil)
				metrics <- prometheus.MustNewConstMetric(description, valueType, value, usage.Resource)
			}
			emitMetric("used", "What the server holds for its callers.", prometheus.GaugeValue, float64(usage.Used))
			emitMetric("capacity", "Limit of chainlog_budget_used.", prometheus.GaugeValue, float64(usage.Capacity))
			emitMetric("refusals_total", "Connections and requests refused for lack of the resource.", prometheus.CounterValue, float64(usage.RefusalCount))
			emitMetric("evictions_total", "Holders whose connection was closed at a deadline.", prometheus.CounterValue, float64(usage.EvictionCount))
		}
	})
}
