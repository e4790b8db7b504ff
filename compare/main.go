// Command compare measures chainlog beside NATS JetStream, in alternating runs on
// this machine, and prints a Markdown table. It needs Linux and taskset.
//
// It is a module of its own, so that chainlog does not depend on NATS.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

const (
	payloadBytes = 512
	warmup       = 2 * time.Second
	// maxInFlight matches the closed loop of `chainlog bench --rate 0`.
	maxInFlight = 8192
)

// scenario is one load, which every system runs.
type scenario struct {
	name                                   string
	shardCount, connectionCount, viewCount int
	// rate is in events per second; 0 finds the maximum.
	rate int
}

var scenarios = []scenario{
	{name: "1 shard, maximum", shardCount: 1, connectionCount: 12},
	{name: "16 shards, maximum", shardCount: 16, connectionCount: 16},
	{name: "40,000/s, 12 connections, 2 consumers", shardCount: 1, connectionCount: 12, viewCount: 2, rate: 40000},
	{name: "40,000/s, 2,000 connections, 2 consumers", shardCount: 1, connectionCount: 2000, viewCount: 2, rate: 40000},
}

// result has the field names of `chainlog bench --json`. A nil latency is infinite or was not measured.
type result struct {
	Rate       float64  `json:"acknowledged_per_second"`
	AckP99     *float64 `json:"ack_p99_ms"`
	VisibleP99 *float64 `json:"visible_p99_ms"`
	// stolenCores is the cores' mean wait for the hypervisor during the run, setup included.
	stolenCores float64
}

type system struct {
	name string
	run  func(scenario) (result, error)
}

var (
	baselineDirectory = flag.String("baseline", "", "also measure the chainlog checkout in this `directory`, whose bench must have --shared-client")
	serverCPUs        = flag.String("server-cpus", "0-11", "the servers' `CPUs`")
	duration          = flag.Duration("duration", 10*time.Second, "measured time of each run")
	roundCount        = flag.Int("rounds", 3, "runs of each system and scenario")
	scenarioPattern   = flag.String("scenarios", "", "`regexp` that selects scenarios by name")
	systemPattern     = flag.String("systems", "", "`regexp` that selects systems by name")
)

func main() {
	flag.Parse()
	if err := compareSystems(); err != nil {
		log.Fatal(err)
	}
}

func compareSystems() error {
	pattern, err := regexp.Compile(*scenarioPattern)
	if err != nil || *roundCount < 1 {
		return fmt.Errorf("-rounds is %d and must be positive; -scenarios must be a regexp: %w", *roundCount, err)
	}
	systemFilter, err := regexp.Compile(*systemPattern)
	if err != nil {
		return fmt.Errorf("-systems must be a regexp: %w", err)
	}
	directory, err := os.MkdirTemp("", "chainlog-compare-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory) //nolint:errcheck // It is a temporary directory.
	systems, err := buildSystems(directory)
	if err != nil {
		return err
	}
	systems = slices.DeleteFunc(systems, func(system system) bool { return !systemFilter.MatchString(system.name) })
	fmt.Println("| Scenario | System | Acknowledged/s | Ack p99, ms | Visible p99, ms | Stolen cores |\n|---|---|---|---|---|---|")
	for _, scenario := range scenarios {
		if !pattern.MatchString(scenario.name) {
			continue
		}
		results := make([][]result, len(systems))
		for range *roundCount {
			for index, system := range systems {
				measured, err := measureSystem(system, scenario)
				if err != nil {
					return fmt.Errorf("%s, %s: %w", scenario.name, system.name, err)
				}
				results[index] = append(results[index], measured)
			}
		}
		for index, system := range systems {
			printRow(scenario, system.name, results[index])
		}
	}
	return nil
}

// measureSystem runs scenario once, and logs the result.
func measureSystem(system system, scenario scenario) (result, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return result{}, err
	}
	startTime := time.Now()
	before, beforeErr := files.Stat()
	measured, err := system.run(scenario)
	after, afterErr := files.Stat()
	measured.stolenCores = (after.CPUTotal.Steal - before.CPUTotal.Steal) / time.Since(startTime).Seconds()
	log.Printf("%s, %s: %.0f/s, ack p99 %.1f ms, visible p99 %.1f ms, %.1f stolen cores", scenario.name, system.name,
		measured.Rate, getLatencyOrInfinity(measured.AckP99), getLatencyOrInfinity(measured.VisibleP99), measured.stolenCores)
	return measured, errors.Join(err, beforeErr, afterErr)
}

func buildSystems(directory string) ([]system, error) {
	build := func(moduleDirectory, packagePath, name string) (string, error) {
		executable := filepath.Join(directory, name)
		command := exec.Command("go", "build", "-C", moduleDirectory, "-o", executable, packagePath)
		command.Stderr = os.Stderr
		return executable, command.Run()
	}
	chainlog, chainlogErr := build("..", "./cmd/chainlog", "chainlog")
	nats, natsErr := build(".", "github.com/nats-io/nats-server/v2", "nats-server")
	systems := []system{
		newChainlogSystem("chainlog", chainlog), newChainlogSystem("chainlog, no AVX-512", chainlog, "CHAINLOG_DISABLE_AVX512=1"),
		newNATSSystem("NATS, no fsync", nats, false), newNATSSystem("NATS, fsync", nats, true),
	}
	if *baselineDirectory == "" {
		return systems, errors.Join(chainlogErr, natsErr)
	}
	baseline, baselineErr := build(*baselineDirectory, "./cmd/chainlog", "baseline")
	return append(systems, newChainlogSystem("chainlog baseline", baseline)), errors.Join(chainlogErr, natsErr, baselineErr)
}

func newChainlogSystem(name, executable string, environment ...string) system {
	return system{name, func(scenario scenario) (measured result, err error) {
		command := exec.Command(executable, "bench", "--json", "--server-cpus", *serverCPUs, "--duration", duration.String(), "--warmup", warmup.String(),
			"--payload-bytes", strconv.Itoa(payloadBytes), "--shard-count", strconv.Itoa(scenario.shardCount), "--rate", strconv.Itoa(scenario.rate),
			"--writers", strconv.Itoa(scenario.connectionCount), "--views", strconv.Itoa(scenario.viewCount),
			"--writers-per-reader", "0", "--shared-client="+strconv.FormatBool(scenario.rate == 0))
		command.Env, command.Stderr = append(os.Environ(), environment...), os.Stderr
		output, err := command.Output()
		if err == nil {
			err = json.Unmarshal(bytes.TrimSpace(output), &measured)
		}
		return measured, err
	}}
}

// printRow prints each measure's median, and its worst value in parentheses.
func printRow(scenario scenario, systemName string, results []result) {
	var rates, ackLatencies, visibleLatencies, stolenCores []float64
	for _, measured := range results {
		rates, stolenCores = append(rates, measured.Rate), append(stolenCores, measured.stolenCores)
		ackLatencies, visibleLatencies = append(ackLatencies, getLatencyOrInfinity(measured.AckP99)), append(visibleLatencies, getLatencyOrInfinity(measured.VisibleP99))
	}
	visible := ""
	if scenario.viewCount > 0 {
		visible = fmt.Sprintf("%.1f (%.1f)", getMedian(visibleLatencies), slices.Max(visibleLatencies))
	}
	fmt.Printf("| %s | %s | %.0f (%.0f) | %.1f (%.1f) | %s | %.1f (%.1f) |\n",
		scenario.name, systemName, getMedian(rates), slices.Min(rates), getMedian(ackLatencies), slices.Max(ackLatencies), visible,
		getMedian(stolenCores), slices.Max(stolenCores))
}

func getLatencyOrInfinity(latency *float64) float64 {
	if latency == nil {
		return math.Inf(1)
	}
	return *latency
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
