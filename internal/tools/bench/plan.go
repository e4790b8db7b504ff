// Package bench measures a cluster under an open-loop load and checks its answers.
//
// A Plan divides the load among worker processes, each of which runs writers or
// views. Workers share only the plan and a start time, so the same code runs on
// one machine or many. Each writes a result file, and BuildReport merges them.
package bench

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
)

const (
	planFileName = "plan.json"
	// maxShardRate and maxShardViews cap the busiest shard, where the other shards can take the rest.
	maxShardRate  = 40000
	maxShardViews = 200
	// attesterCount is the number of views of each shard that attest, and that never restart.
	attesterCount = 2
)

// Workload describes a run.
type Workload struct {
	// IsProduction selects EPCIS events, conditions, and old ports that were split from their country's shard.
	IsProduction bool `json:"is_production,omitempty"`
	// Writers is the number of concurrent appenders. Those on one connection share its key.
	Writers     int `json:"writers"`
	Connections int `json:"connections"`
	// SharedClient makes the load cheaper than real writers: the connections of a process share its
	// registries and verified heads, and on a temporary cluster they sign with batched nonces.
	SharedClient bool `json:"shared_client"`
	// One writer in WritersPerReader reads its own events from a view. None does if it, or Rate, is 0.
	WritersPerReader int `json:"writers_per_reader"`
	// Views is the total over all shards.
	Views int `json:"views"`
	// Rate is in events per second. 0 keeps the connections full, to find the maximum.
	Rate int `json:"rate"`
	// Warmup is the load before the measured Duration.
	Warmup   time.Duration `json:"warmup"`
	Duration time.Duration `json:"duration"`
	// Timeout bounds each append, and the wait for the views after the load.
	Timeout time.Duration `json:"timeout"`
	// PayloadBytes selects random payloads of this size. 0 selects the mixed payloads of eventSource.
	PayloadBytes int `json:"payload_bytes"`
	// EventsPerEntry is the number of events under one signature.
	EventsPerEntry int `json:"events_per_entry"`
	// Keys is the number of distinct event keys over all shards.
	Keys int `json:"keys"`
	// HistoryFactor is the number of events per key that are appended, and snapshotted, before the load.
	HistoryFactor int `json:"history_factor"`
	// RestartViews starts all views but the attesters with empty caches, a quarter into Duration.
	RestartViews bool `json:"restart_views"`
	// KeepCaches makes those views run from the start, and restart with their cache directories.
	KeepCaches bool `json:"keep_caches"`
	// SaveBytesPerSecond is the views' option of that name.
	SaveBytesPerSecond int64 `json:"save_bytes_per_second,omitempty"`
	// FullReplay makes the views ignore snapshots.
	FullReplay bool `json:"full_replay"`
	// EraseFraction of the keys is erased, and compacted, a quarter into Duration.
	EraseFraction float64 `json:"erase_fraction"`
	// LogAge is the log time between each shard's history and the load. The nodes need it as their InitialLogAge.
	LogAge time.Duration `json:"log_age"`
	// Retention, if set, is the time in which new keys replace all Keys, and after which an idle row expires.
	Retention time.Duration `json:"retention"`
	// SampleRate limits the events per second and shard whose visible latency is recorded; 0 records all that fit in memory.
	SampleRate int `json:"sample_rate"`
	// UploadWriters further writers append to the busiest shard as fast as it accepts, during the second quarter of Duration.
	UploadWriters int `json:"upload_writers"`
	// Trace reports each stage's share of the latency.
	Trace bool `json:"trace"`
}

// Validate reports the first field that is out of range.
func (w *Workload) Validate() error {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"writers", float64(w.Writers), 1, 1e6},
		{"connections", float64(w.Connections), 1, float64(w.Writers)},
		{"writers per reader", float64(w.WritersPerReader), 0, 1e6},
		{"views", float64(w.Views), 0, 1e5},
		{"rate", float64(w.Rate), 0, 1e8},
		{"warmup (seconds)", w.Warmup.Seconds(), 0, 3600},
		{"duration (seconds)", w.Duration.Seconds(), 0.1, 86400},
		{"payload bytes", float64(w.PayloadBytes), 0, 512 << 10},
		{"events per entry", float64(w.EventsPerEntry), 1, 1000},
		{"keys", float64(w.Keys), 1, 1e9},
		{"history factor", float64(w.HistoryFactor), 0, 1e4},
		{"erase fraction", w.EraseFraction, 0, 1},
		{"log age (hours)", w.LogAge.Hours(), 0, node.MaxInitialLogAge.Hours()},
		{"retention (seconds)", w.Retention.Seconds(), 0, 86400},
		{"sample rate", float64(w.SampleRate), 0, 1e8},
		{"upload writers", float64(w.UploadWriters), 0, maxWorkerClients},
	} {
		if !(field.value >= field.minimum && field.value <= field.maximum) {
			return entry.Errorf(entry.CodeInvalidArgument, "%s is %.10g; expected %.10g to %.10g", field.name, field.value, field.minimum, field.maximum)
		}
	}
	if w.Retention != 0 && (w.Retention < time.Second || w.EraseFraction != 0) {
		return entry.Errorf(entry.CodeInvalidArgument, "retention is %s and erase fraction is %g; a retention needs at least 1s and no erasure", w.Retention, w.EraseFraction)
	}
	return w.validateProduction()
}

// ShardPlan is one shard's part of a Workload.
type ShardPlan struct {
	Name        entry.ShardName `json:"name"`
	Rate        int             `json:"rate"`
	Connections int             `json:"connections"`
	Views       int             `json:"views"`
	Keys        int             `json:"keys"`
	// SampleInterval selects the positions, its multiples, whose visible latency is recorded.
	SampleInterval uint64 `json:"sample_interval"`
}

// Role is what a worker runs.
type Role string

// The roles of workers.
const (
	RoleWriter Role = "writer"
	RoleView   Role = "view"
)

// Task is the connections or views with indexes from First to First+Count-1 of one shard.
type Task struct {
	ShardIndex int `json:"shard_index"`
	First      int `json:"first"`
	Count      int `json:"count"`
	// IsUpload marks the connections of the UploadWriters, whose indexes follow those of the shard's others.
	IsUpload bool `json:"is_upload,omitempty"`
}

// WorkerPlan is the work of one process.
type WorkerPlan struct {
	Role Role `json:"role"`
	// Host is empty in a run on loopback.
	Host string `json:"host,omitempty"`
	// Machine, in a run on one machine, names the machine that the process stands for.
	Machine string `json:"machine,omitempty"`
	Tasks   []Task `json:"tasks"`
	// ProcessorCount, if not 0, is the worker's GOMAXPROCS.
	ProcessorCount int `json:"processor_count,omitempty"`
}

// Plan is a Workload, divided among shards and workers. Shards are in descending order of load.
type Plan struct {
	Workload
	Shards  []ShardPlan  `json:"shards"`
	Workers []WorkerPlan `json:"workers"`
	// Nodes is empty if the cluster existed before. In a run on one machine, a node's Host is its Name.
	Nodes []PlannedNode `json:"nodes,omitempty"`
	// ConfigPath, relative to the plan's directory unless absolute, and KeyFile give a key that may grant.
	ConfigPath string `json:"config_path"`
	KeyFile    string `json:"key_file,omitempty"`
	// IsTemporary is set if the cluster exists only for the run, so that its keys protect nothing.
	IsTemporary bool `json:"is_temporary"`
	// Secret derives the keys of the writers and views.
	Secret string `json:"secret"`
	// ClockAddress is the UDP address of the reference clock in a run on several machines.
	ClockAddress string `json:"clock_address,omitempty"`
	// ProfileDirectory, if set, receives each worker's CPU profile of the measurement.
	ProfileDirectory string `json:"profile_directory,omitempty"`
	// EgressBytesPerSecond is the budget of each view's relay; 0 selects the default.
	EgressBytesPerSecond int64 `json:"egress_bytes_per_second,omitempty"`
}

// newPlan gives the shards Zipf-distributed shares of the workload.
func newPlan(workload Workload, names []entry.ShardName) *Plan {
	plan := &Plan{Workload: workload, Secret: rand.Text()}
	weights := make([]float64, len(names))
	for rank := range weights {
		weights[rank] = 1 / float64(rank+1)
	}
	rates := splitByWeight(workload.Rate, weights, 1, maxShardRate)
	if workload.Rate > 0 {
		for index, rate := range rates {
			weights[index] = float64(max(rate, 1))
		}
	}
	connections := splitByWeight(max(workload.Connections, len(names)), weights, 1, math.MaxInt32)
	views := splitByWeight(workload.Views, weights, attesterCount, maxShardViews)
	keys := splitByWeight(max(workload.Keys, len(names)), weights, 1, math.MaxInt32)
	for index, name := range names {
		shard := ShardPlan{Name: name, Rate: rates[index], Connections: connections[index], Views: views[index], Keys: keys[index]}
		shard.SampleInterval = workload.chooseSampleInterval(shard)
		plan.Shards = append(plan.Shards, shard)
	}
	return plan
}

func (w *Workload) chooseSampleInterval(shard ShardPlan) uint64 {
	// maxSampleCount bounds the samples that the views of one shard hold together.
	const maxSampleCount, saturatedRate = 8 << 20, 400000
	entryRate := float64(shard.Rate) / float64(w.EventsPerEntry)
	if w.Rate == 0 {
		entryRate = saturatedRate
	}
	interval := entryRate * w.Duration.Seconds() * float64(max(1, shard.Views)) / maxSampleCount
	if w.SampleRate > 0 {
		interval = max(interval, entryRate/float64(w.SampleRate))
	}
	return uint64(max(1, math.Ceil(interval)))
}

// splitByWeight divides total in proportion to weights, which descend, keeping each
// part between minimum and maximum. It relaxes a bound that total rules out.
func splitByWeight(total int, weights []float64, minimum, maximum int) []int {
	minimum = min(minimum, total/len(weights))
	if total > maximum*len(weights) {
		maximum = total
	}
	parts := make([]int, len(weights))
	divide := func(scale float64) (sum int) {
		for index, weight := range weights {
			parts[index] = int(min(max(weight*scale, float64(minimum)), float64(maximum)))
			sum += parts[index]
		}
		return sum
	}
	low, high := 0.0, float64(total+1)/weights[len(weights)-1]
	for range 100 {
		if middle := (low + high) / 2; divide(middle) <= total {
			low = middle
		} else {
			high = middle
		}
	}
	for index, remainder := 0, total-divide(low); remainder > 0; index = (index + 1) % len(parts) {
		if parts[index] < maximum {
			parts[index]++
			remainder--
		}
	}
	return parts
}

// addWorkers divides the role's work on the given shards into runs of about equal
// cost, one for each host. Consecutive runs keep a shard on few workers.
func (p *Plan) addWorkers(role Role, shardIndexes []int, hosts []string) {
	// Costs are in events per second; an idle connection or view costs something too.
	const connectionCost, viewCost = 1, 2500
	getUnits := func(shard ShardPlan) (count int, cost float64) {
		if role == RoleView {
			return shard.Views, viewCost + float64(shard.Rate)
		}
		return shard.Connections, connectionCost + float64(shard.Rate)/float64(shard.Connections)
	}
	var totalCost, assignedCost float64
	for _, shardIndex := range shardIndexes {
		count, cost := getUnits(p.Shards[shardIndex])
		totalCost += float64(count) * cost
	}
	workers := make([]WorkerPlan, len(hosts))
	for _, shardIndex := range shardIndexes {
		count, cost := getUnits(p.Shards[shardIndex])
		for unit := range count {
			worker := &workers[int((assignedCost+cost/2)/totalCost*float64(len(hosts)))]
			if len(worker.Tasks) == 0 || worker.Tasks[len(worker.Tasks)-1].ShardIndex != shardIndex {
				worker.Tasks = append(worker.Tasks, Task{ShardIndex: shardIndex, First: unit})
			}
			worker.Tasks[len(worker.Tasks)-1].Count++
			assignedCost += cost
		}
	}
	for index, worker := range workers {
		if worker.Role, worker.Host = role, hosts[index]; len(worker.Tasks) > 0 {
			p.Workers = append(p.Workers, worker)
		}
	}
}

// deriveSigner returns the key of one connection or view.
func (p *Plan) deriveSigner(role Role, shardIndex, index int) *entry.Signer {
	seed := sha256.Sum256(fmt.Appendf(nil, "%s %s %d %d", p.Secret, role, shardIndex, index))
	return entry.NewSigner(ed25519.NewKeyFromSeed(seed[:]))
}

func (p *Plan) getMachineName(workerIndex int) string {
	return cmp.Or(p.Workers[workerIndex].Machine, p.Workers[workerIndex].Host)
}

// getEventTime returns when views restart and keys are erased, from the start of the measurement.
func (p *Plan) getEventTime() time.Duration { return p.Duration / 4 }

func (p *Plan) save(directory string) error {
	return fileutil.WriteJSON(filepath.Join(directory, planFileName), p, 0o600)
}

// LoadPlan reads the plan in directory.
func LoadPlan(directory string) (*Plan, error) {
	var plan Plan
	data, err := fileutil.ReadFile(filepath.Join(directory, planFileName), fileutil.MaxManifestBytes)
	if err == nil {
		err = json.Unmarshal(data, &plan)
	}
	if err != nil {
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "read the plan in %s: %v; create it with 'chainlog bench plan'", directory, err)
	}
	if !filepath.IsAbs(plan.ConfigPath) {
		plan.ConfigPath = filepath.Join(directory, plan.ConfigPath)
	}
	return &plan, nil
}

// countryCodes are the countries that a generated cluster can have.
var countryCodes = []string{"nl", "de", "be", "fr", "es", "it", "pl", "se", "dk", "fi", "ie", "pt", "gr", "no"}

// nameShards returns shardCount port shards, which take the countries in turn.
func nameShards(shardCount int, countries []string) []entry.ShardName {
	names := make([]entry.ShardName, shardCount)
	for rank := range names {
		port := rank / len(countries)
		names[rank] = entry.ShardName(fmt.Sprintf("%s/%c%c%c", countries[rank%len(countries)], 'a'+port/676%26, 'a'+port/26%26, 'a'+port%26))
	}
	return names
}
