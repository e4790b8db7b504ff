package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// loadInterval paces each writer, so that a load leaves the nodes CPU time on a small machine.
const loadInterval = 5 * time.Millisecond

// Record is a line of `read --json`.
type Record struct {
	Position  uint64     `json:"position"`
	ChainHash entry.Hash `json:"chain_hash"`
	Kind      string     `json:"kind"`
	Grant     uint64     `json:"grant"`
	Rejected  string     `json:"rejected"`
	Events    []struct {
		Key      string          `json:"key"`
		Type     string          `json:"type"`
		Payload  json.RawMessage `json:"payload"`
		ErasedBy uint64          `json:"erased_by"`
	} `json:"events"`
}

// ResultLine is a line of `append --json`, or of another command that prints receipts.
type ResultLine struct {
	client.Receipt
	Outcome client.Outcome `json:"outcome"`
	Code    entry.Code     `json:"code"`
}

// ReadLog returns the shard's verified records. arguments are further flags of `read`.
func (c *Cluster) ReadLog(shard entry.ShardName, arguments ...string) []Record {
	c.t.Helper()
	return DecodeLines[Record](c.t, c.MustRun("", append([]string{"read", string(shard)}, arguments...)...))
}

// Load appends events with distinct keys to one shard from several writers, and records every result.
type Load struct {
	cluster *Cluster
	shard   entry.ShardName
	stop    context.CancelFunc
	writers sync.WaitGroup

	mutex      sync.Mutex
	attempts   []attempt
	savedCount int
}

type attempt struct {
	key    string
	result client.Result
}

// StartLoad starts writerCount writers with the administrator's key. An append may take Timeout.
func (c *Cluster) StartLoad(shard entry.ShardName, writerCount int) *Load {
	ctx, cancel := context.WithCancel(context.Background())
	load := &Load{cluster: c, shard: shard, stop: cancel}
	loadID := time.Now().UnixNano()
	for index := range writerCount {
		load.writers.Go(func() { load.runWriter(ctx, fmt.Sprintf("load-%d-%d", loadID, index)) })
	}
	c.t.Cleanup(cancel) // Closing the cluster's client then ends the writers.
	return load
}

func (l *Load) runWriter(ctx context.Context, keyPrefix string) {
	writer := l.cluster.Client.NewWriter(l.shard, client.WriterOptions{Timeout: Timeout, MaxPendingEntries: 64})
	defer writer.Close()
	for sequence := 0; ; sequence++ {
		key := fmt.Sprintf("%s-%d", keyPrefix, sequence)
		events := []entry.Event{{Type: "scanned", Key: []byte(key), Payload: fmt.Appendf(nil, `{"sequence":%d}`, sequence)}}
		err := writer.AppendAsync(ctx, events, func(result client.Result) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.attempts = append(l.attempts, attempt{key, result})
			if result.Outcome == client.Saved {
				l.savedCount++
			}
		})
		if err != nil {
			break
		}
		time.Sleep(loadInterval)
	}
	_ = writer.Flush(context.Background()) // It fails only when its context ends.
}

func (l *Load) getSavedCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.savedCount
}

// WaitForReceipts returns once count further events have been saved.
func (l *Load) WaitForReceipts(count int) {
	l.cluster.t.Helper()
	targetCount := l.getSavedCount() + count
	WaitUntil(l.cluster.t, fmt.Sprintf("%s has saved %d more events", l.shard, count), func() bool { return l.getSavedCount() >= targetCount })
}

// StopAndCheck ends the load. It fails the test unless every append was saved, and every replica
// serves one log that has each event once, at the position and chain hash of its receipt.
func (l *Load) StopAndCheck() {
	t := l.cluster.t
	t.Helper()
	l.stop()
	l.writers.Wait()
	records := l.cluster.ReadLog(l.shard)
	positions := make(map[string]uint64)
	for index, record := range records {
		if record.Position != uint64(index+1) || record.Rejected != "" {
			t.Fatalf("line %d of the log of %s is %+v", index+1, l.shard, record)
		}
		for _, event := range record.Events {
			if earlier, found := positions[event.Key]; found && strings.HasPrefix(event.Key, "load-") {
				t.Fatalf("event %s is at positions %d and %d", event.Key, earlier, record.Position)
			}
			positions[event.Key] = record.Position
		}
	}
	for _, attempt := range l.attempts {
		receipt := attempt.result.Receipt
		if attempt.result.Outcome != client.Saved {
			t.Fatalf("event %s is %s: %v", attempt.key, attempt.result.Outcome, attempt.result.Err)
		}
		if positions[attempt.key] != receipt.Position || records[receipt.Position-1].ChainHash != receipt.ChainHash {
			t.Fatalf("event %s has receipt %+v, and is at position %d of the log", attempt.key, receipt, positions[attempt.key])
		}
	}
	l.cluster.checkReplicasAgree(l.shard, records)
}

// checkReplicasAgree fails the test unless each replica of the shard serves records.
func (c *Cluster) checkReplicasAgree(shard entry.ShardName, records []Record) {
	c.t.Helper()
	state, err := c.Client.GetRegistry(NewContext(c.t), shard.GetCountry())
	if err != nil {
		c.t.Fatal(err)
	}
	for _, node := range state.ListReplicaNodes(shard) {
		served := c.ReadLog(shard, "--node", node.Name, "--to", fmt.Sprint(len(records)))
		if !slices.EqualFunc(served, records, func(a, b Record) bool { return a.ChainHash == b.ChainHash }) {
			c.t.Errorf("the %d records of %s on %s differ from the %d of another replica", len(served), shard, node.Name, len(records))
		}
	}
}
