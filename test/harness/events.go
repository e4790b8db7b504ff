package harness

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/relay"
)

// FormatEvents returns count input lines for `append`, with keys prefix-0, prefix-1 and so on.
func FormatEvents(prefix string, count int) string {
	var lines strings.Builder
	for index := range count {
		fmt.Fprintf(&lines, `{"key":"%s-%d","type":"scanned","payload":{"index":%d}}`+"\n", prefix, index, index)
	}
	return lines.String()
}

// GenerateRandomText returns text that does not compress.
func GenerateRandomText(length int) string {
	var text strings.Builder
	for text.Len() < length {
		text.WriteString(rand.Text())
	}
	return text.String()
}

// AppendAndGetPosition appends count events to nl/rtm, and returns the last position.
func AppendAndGetPosition(t *testing.T, cluster *Cluster, count int) uint64 {
	t.Helper()
	return DecodeLines[ResultLine](t, cluster.MustRun(FormatEvents("relayed", count), "append", "nl/rtm"))[count-1].Position
}

// Follower runs a Consumer of nl/rtm until its test ends.
type Follower struct {
	*client.Consumer
	position atomic.Uint64
}

// StartFollower passes each batch to relayed, which may be nil.
func StartFollower(t *testing.T, cluster *Cluster, options client.ConsumerOptions, relayed *relay.RelayedShard) *Follower {
	t.Helper()
	consumer, err := cluster.Client.NewConsumer(relayed.AttachTo(t.Context()), "nl/rtm", options)
	if err != nil {
		t.Fatal(err)
	}
	started := &Follower{Consumer: consumer}
	var group sync.WaitGroup
	group.Go(func() {
		for {
			batch, err := consumer.Next(t.Context())
			if err != nil {
				if t.Context().Err() == nil {
					t.Errorf("consumer: %v", err)
				}
				return
			}
			started.position.Store(batch.Records[len(batch.Records)-1].Position)
		}
	})
	t.Cleanup(func() { group.Wait(); consumer.Close() })
	return started
}

// WaitForPosition returns once the Consumer has delivered position.
func (f *Follower) WaitForPosition(t *testing.T, position uint64) {
	t.Helper()
	WaitUntil(t, "the consumer has caught up", func() bool { return f.position.Load() >= position })
}
