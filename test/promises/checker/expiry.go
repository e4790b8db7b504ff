package checker

import (
	"cmp"
	"strings"
	"time"
)

// retentionDays has the custody view's retention periods in docs/reference/custody.md. After any other type, a row does not expire.
var retentionDays = map[string]int{
	"delivered": 1, "decommissioning": 1, "destroying": 1,
	"departing": 14, "shipping": 14, "consigning": 14, "departed": 14, "gate_out": 14,
}

var holdTypeAliases = map[string]string{"hold": "customs_hold", "release": "customs_release", "released": "customs_release"}

// rowRetention decides when the custody view removes a key's row.
type rowRetention struct {
	openHolds map[string]bool
	// dayCount is the retention of the last type other than a hold or release, or 0.
	dayCount int
	// expirySeconds is a Unix time, rounded up to an even number.
	expirySeconds int64
}

func (r *rowRetention) applyEvent(eventType string, timestamp int64, isDeniedHolds bool) {
	eventType = cmp.Or(holdTypeAliases[eventType], eventType)
	switch verb, _, _ := strings.Cut(eventType, "."); verb {
	case "customs_hold":
		if r.openHolds == nil {
			r.openHolds = map[string]bool{}
		}
		r.openHolds[eventType[len(verb):]] = true
	case "customs_release":
		if !isDeniedHolds {
			delete(r.openHolds, eventType[len(verb):])
		}
	default:
		r.dayCount = retentionDays[eventType]
	}
	r.expirySeconds = time.UnixMicro(timestamp).UTC().AddDate(0, 0, r.dayCount).Add(time.Second - 1).Unix()
	r.expirySeconds += r.expirySeconds % 2
}

// expireRows applies the checkpoint at position to the rows.
func (l *log) expireRows(position uint64, timestamp int64) {
	for _, key := range l.keys {
		if key.retention.dayCount == 0 || len(key.retention.openHolds) != 0 || key.retention.expirySeconds > time.UnixMicro(timestamp).Unix() {
			continue
		}
		for _, index := range key.eventIndexes {
			l.events[index].expiredAt = cmp.Or(l.events[index].expiredAt, position)
		}
		if key.liveCount != 0 {
			l.rowCount--
		}
		key.liveCount, key.retention = 0, rowRetention{}
	}
}
