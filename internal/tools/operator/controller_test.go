package operator

import (
	"testing"
	"time"
)

func TestNodeIsDeadOnlyAfterItWasUnreachableForDeadAfter(t *testing.T) {
	controller := Controller{DeadAfter: time.Hour, unreachableSince: map[string]time.Time{"recent": time.Now(), "old": time.Now().Add(-2 * time.Hour)}}
	for name, expected := range map[string]bool{"reachable": false, "recent": false, "old": true} {
		if isDead := controller.isDead(name); isDead != expected {
			t.Errorf("isDead(%q) is %t, expected %t", name, isDead, expected)
		}
	}
}
