package bench

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// busyShardRate separates the two groups of shards besides the busiest.
const busyShardRate = 2000

// Table says where the time of the saved events went.
type Table struct {
	Phases []PhaseRow `json:"phases"`
	// Spreads order the machines by their own quantiles.
	Spreads []SpreadRow `json:"spreads"`
	// Machines has the views' machines first, in descending order of LastInTail.
	Machines []MachineRow `json:"machines"`
}

// Quantiles are in milliseconds from the scheduled time. A quantile is nil if it is infinite, or if nothing was measured.
type Quantiles struct {
	P50 *float64 `json:"p50_ms"`
	P99 *float64 `json:"p99_ms"`
}

func (h histogram) getQuantiles() Quantiles {
	return Quantiles{h.getQuantile(0.5), h.getQuantile(0.99)}
}

// PhaseRow covers a group of shards.
type PhaseRow struct {
	Shards string `json:"shards"`
	// FailedShare of the events has no receipt, and is in no quantile.
	FailedShare float64   `json:"failed_share"`
	Receipt     Quantiles `json:"receipt"`
	// Views has the times at which the first, half, 90% and the last of a shard's views served an event.
	Views [len(viewFractions)]Quantiles `json:"views"`
}

var (
	viewFractions    = [...]float64{0, 0.5, 0.9, 1}
	machineFractions = [...]float64{0.5, 0.9, 1}
)

// selectByFraction returns the element of sorted, which is not empty, by which that fraction has finished.
func selectByFraction[T any](sorted []T, fraction float64) T {
	return sorted[max(0, int(math.Ceil(fraction*float64(len(sorted))))-1)]
}

// SpreadRow has one phase's quantiles at half, 90% and the last of the machines that take part in it.
type SpreadRow struct {
	Phase    string                           `json:"phase"`
	Machines [len(machineFractions)]Quantiles `json:"machines"`
}

// MachineRow covers a machine, or a process that stands for one.
type MachineRow struct {
	Name string `json:"name"`
	// Roles has "nodes", "writers", "views" or "slow". The machine of a run on one machine has "everything".
	Roles []string `json:"roles"`
	// Usage is nil if the machine left no result.
	Usage *Usage `json:"usage"`
	// Receipt covers its writers, and Visible the slowest of its views.
	Receipt Quantiles `json:"receipt"`
	Visible Quantiles `json:"visible"`
	// Last is the share of all events whose last view was on this machine, and LastInTail that of the slowest 1%.
	Last       float64 `json:"last"`
	LastInTail float64 `json:"last_in_tail"`
}

type phaseHistograms struct {
	failedCount, totalCount uint64
	receipt                 histogram
	views                   [len(viewFractions)]histogram
}

type machineHistograms struct {
	roles            []string
	receipt, visible histogram
	// last has the visible latency of the events whose last view was on the machine.
	last histogram
}

type tableBuilder struct {
	plan       *Plan
	groupNames []string
	groups     map[string]*phaseHistograms
	machines   map[string]*machineHistograms
}

// buildTable takes the results by shard index, and usages by machine name.
func buildTable(plan *Plan, writers [][]*writerResult, views [][]*viewResult, usages map[string]*Usage, slowMachines []string) *Table {
	b := &tableBuilder{plan: plan, groups: map[string]*phaseHistograms{}, machines: map[string]*machineHistograms{}}
	for _, node := range plan.Nodes {
		b.addRole(node.Host, "nodes")
	}
	for index, worker := range plan.Workers {
		b.addRole(plan.getMachineName(index), string(worker.Role)+"s")
	}
	for _, name := range slowMachines {
		b.addRole(name, "slow")
	}
	if usages[localMachineName] != nil {
		b.addRole(localMachineName, "everything")
	}
	for index := range plan.Shards {
		b.addShard(index, writers[index], views[index])
	}
	table := &Table{Machines: b.listMachines(usages)}
	for _, name := range b.groupNames {
		group := b.groups[name]
		row := PhaseRow{Shards: name, FailedShare: float64(group.failedCount) / float64(max(1, group.totalCount)), Receipt: group.receipt.getQuantiles()}
		for index, latencies := range group.views {
			row.Views[index] = latencies.getQuantiles()
		}
		table.Phases = append(table.Phases, row)
	}
	table.Spreads = slices.Concat(
		b.computeSpread("receipt", func(machine *machineHistograms) histogram { return machine.receipt }),
		b.computeSpread("visible", func(machine *machineHistograms) histogram { return machine.visible }))
	return table
}

func (b *tableBuilder) getMachine(name string) *machineHistograms {
	if b.machines[name] == nil {
		b.machines[name] = &machineHistograms{receipt: histogram{}, visible: histogram{}, last: histogram{}}
	}
	return b.machines[name]
}

func (b *tableBuilder) addRole(name, role string) {
	if machine := b.getMachine(name); !slices.Contains(machine.roles, role) {
		machine.roles = append(machine.roles, role)
	}
}

const allShardsGroup = "all"

// listGroups returns the groups that a shard counts in.
func (b *tableBuilder) listGroups(shardIndex int) (groups []*phaseHistograms) {
	names := []string{allShardsGroup}
	switch {
	case len(b.plan.Shards) == 1:
	case shardIndex == 0:
		names = append(names, "the busiest")
	case b.plan.Shards[shardIndex].Rate >= busyShardRate:
		names = append(names, "others from 2,000/s")
	case b.plan.Rate == 0:
		names = append(names, "others")
	default:
		names = append(names, "others below 2,000/s")
	}
	for _, name := range names {
		if b.groups[name] == nil {
			b.groups[name], b.groupNames = &phaseHistograms{receipt: histogram{}, views: [...]histogram{{}, {}, {}, {}}}, append(b.groupNames, name)
		}
		groups = append(groups, b.groups[name])
	}
	return groups
}

func (b *tableBuilder) addShard(shardIndex int, writers []*writerResult, views []*viewResult) {
	groups, weight := b.listGroups(shardIndex), b.plan.Shards[shardIndex].SampleInterval*uint64(b.plan.EventsPerEntry)
	visibilities := map[*machineHistograms]visibility{}
	var machines []*machineHistograms
	for index, view := range views {
		machine := b.getMachine(view.machine)
		if visibilities[machine] == nil {
			machines = append(machines, machine)
		}
		visibilities[machine] = append(visibilities[machine], newVisibility(views[index:index+1])...)
	}
	var latencies []time.Duration
	for _, writer := range writers {
		receipts := maps.Clone(writer.AckLatency)
		delete(receipts, infiniteBucket)
		b.getMachine(writer.machine).receipt.addHistogram(receipts)
		for _, group := range groups {
			group.receipt.addHistogram(receipts)
			group.failedCount += writer.AckLatency[infiniteBucket]
			group.totalCount += writer.AckLatency.countFrom(0)
		}
		for _, sample := range writer.Samples {
			var lastMachine *machineHistograms
			var lastLatency time.Duration
			latencies = latencies[:0]
			for _, machine := range machines {
				start := len(latencies)
				if latencies = slices.AppendSeq(latencies, visibilities[machine].listLatencies(sample)); len(latencies) == start {
					continue
				}
				slowest := slices.Max(latencies[start:])
				if machine.visible.addLatency(slowest, weight); lastMachine == nil || slowest > lastLatency {
					lastMachine, lastLatency = machine, slowest
				}
			}
			if lastMachine != nil {
				lastMachine.last.addLatency(lastLatency, weight)
				addViewLatencies(groups, latencies, weight)
			}
		}
	}
}

// addViewLatencies sorts latencies.
func addViewLatencies(groups []*phaseHistograms, latencies []time.Duration, weight uint64) {
	slices.Sort(latencies)
	for _, group := range groups {
		for index, fraction := range viewFractions {
			group.views[index].addLatency(selectByFraction(latencies, fraction), weight)
		}
	}
}

func (b *tableBuilder) listMachines(usages map[string]*Usage) (rows []MachineRow) {
	visible := b.groups[allShardsGroup].views[len(viewFractions)-1]
	tailBucket := visible.findBucket(0.99)
	for name, machine := range b.machines {
		rows = append(rows, MachineRow{
			Name: name, Roles: machine.roles, Usage: usages[name], Receipt: machine.receipt.getQuantiles(), Visible: machine.visible.getQuantiles(),
			Last:       float64(machine.last.countFrom(0)) / float64(max(1, visible.countFrom(0))),
			LastInTail: float64(machine.last.countFrom(tailBucket)) / float64(max(1, visible.countFrom(tailBucket))),
		})
	}
	slices.SortFunc(rows, func(a, b MachineRow) int {
		return cmp.Or(cmp.Compare(b.LastInTail, a.LastInTail), cmp.Compare(b.Last, a.Last), slices.Compare(b.Roles, a.Roles), cmp.Compare(a.Name, b.Name))
	})
	return rows
}

// computeSpread returns no row if no machine takes part in the phase.
func (b *tableBuilder) computeSpread(phase string, getHistogram func(*machineHistograms) histogram) []SpreadRow {
	var medians, tails []int16
	for _, machine := range b.machines {
		if latencies := getHistogram(machine); len(latencies) > 0 {
			medians, tails = append(medians, latencies.findBucket(0.5)), append(tails, latencies.findBucket(0.99))
		}
	}
	if len(medians) == 0 {
		return nil
	}
	slices.Sort(medians)
	slices.Sort(tails)
	row := SpreadRow{Phase: phase}
	for index, fraction := range machineFractions {
		row.Machines[index] = Quantiles{getUpperBound(selectByFraction(medians, fraction)), getUpperBound(selectByFraction(tails, fraction))}
	}
	return []SpreadRow{row}
}
