package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
)

// The two peers may have opened the port without this replica.
func TestReplicaThatHasNeverJoinedNeedsAMajorityOfSuchReplicas(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	port, silent := country.CreateShard("nl/rtm").Name, headPeer{hasNeverJoined: true, delay: time.Hour}
	for name, test := range map[string]struct {
		first, second headPeer
		expected      bool
	}{
		"one peer has never joined":  {silent, headPeer{hasNeverJoined: true}, true},
		"founder without a majority": {headPeer{}, headPeer{hasNeverJoined: true}, true},
		"both peers may have joined": {headPeer{}, headPeer{}, false},
		"silent peers":               {silent, silent, false},
		"peer of an earlier release": {silent, headPeer{err: connect.NewError(connect.CodeUnimplemented, nil)}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			runner := newRunnerOfThirdNode(t, country, port, map[uint16]headPeer{1: test.first, 2: test.second})
			if actual := runner.completesNeverJoinedMajority(t.Context()); actual != test.expected {
				t.Errorf("%s: completesNeverJoinedMajority is %t, expected %t", name, actual, test.expected)
			}
		})
	}
}
