package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/tools/bench"
)

// printMarkdownTable prints nothing if rows has only the header.
func (app *application) printMarkdownTable(title string, rows [][]string) {
	if len(rows) == 1 {
		return
	}
	widths := make([]int, len(rows[0]))
	for _, row := range rows {
		for column, cell := range row {
			widths[column] = max(widths[column], len(cell))
		}
	}
	separators := make([]string, len(widths))
	for column, width := range widths {
		separators[column] = strings.Repeat("-", width)
	}
	app.printText("%s", title)
	app.printText("")
	for _, row := range slices.Insert(rows, 1, separators) {
		line := "|"
		for column, cell := range row {
			line += fmt.Sprintf(" %-*s |", widths[column], cell)
		}
		app.printText("%s", line)
	}
	app.printText("")
}

func formatQuantiles(quantiles ...bench.Quantiles) (cells []string) {
	for _, pair := range quantiles {
		if pair.P50 == nil {
			cells = append(cells, "-")
		} else {
			cells = append(cells, formatMilliseconds(pair.P50)+", "+formatMilliseconds(pair.P99))
		}
	}
	return cells
}

func formatShare(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

var usageHeader = []string{"Cores", "Computing", "System", "Network", "Stolen", "Idle", "Runnable", "Disk busy", "Faults/s", "Disk MB/s", "MB/s in, out"}

// formatMeanUsage returns the cells of usageHeader. It shows a figure only if all usages have it.
func formatMeanUsage(usages ...*bench.Usage) []string {
	if slices.Contains(usages, nil) {
		return slices.Repeat([]string{"-"}, len(usageHeader))
	}
	formatMean := func(format string, scale float64, getValue func(*bench.Usage) float64) string {
		var sum float64
		for _, usage := range usages {
			sum += getValue(usage)
		}
		return fmt.Sprintf(format, scale*sum/float64(len(usages)))
	}
	formatMeanShare := func(getValue func(*bench.Usage) float64) string { return formatMean("%.0f%%", 100, getValue) }
	cores, network, stolen, idle, disk, traffic := "-", "-", "-", "-", "-", "-"
	if !slices.ContainsFunc(usages, func(usage *bench.Usage) bool { return usage.SystemUsage == nil }) {
		cores = formatMean("%.3g", 1, func(usage *bench.Usage) float64 { return float64(usage.CoreCount) })
		network = formatMeanShare(func(usage *bench.Usage) float64 { return usage.Network })
		stolen = formatMeanShare(func(usage *bench.Usage) float64 { return usage.Stolen })
		idle = formatMeanShare(func(usage *bench.Usage) float64 { return usage.Idle })
		disk = formatMeanShare(func(usage *bench.Usage) float64 { return usage.DiskBusy })
		traffic = formatMean("%.0f, ", 1e-6, func(usage *bench.Usage) float64 { return usage.ReceivedBytesPerSecond }) +
			formatMean("%.0f", 1e-6, func(usage *bench.Usage) float64 { return usage.SentBytesPerSecond })
	}
	return []string{
		cores, formatMeanShare(func(usage *bench.Usage) float64 { return usage.Computing }), formatMeanShare(func(usage *bench.Usage) float64 { return usage.System }),
		network, stolen, idle, formatMeanShare(func(usage *bench.Usage) float64 { return usage.Runnable }), disk,
		formatMean("%.0f", 1, func(usage *bench.Usage) float64 { return usage.PageFaultsPerSecond }),
		formatMean("%.0f", 1e-6, func(usage *bench.Usage) float64 { return usage.DiskWriteBytesPerSecond }), traffic,
	}
}

// printBenchTable prints where the time went. It lists every machine only if isDetailed, and otherwise those that were last.
func (app *application) printBenchTable(table *bench.Table, isDetailed bool) {
	const maxLastMachineCount = 8
	phases := [][]string{{"Shards", "Failed", "Receipt", "First view", "Half of the views", "90%", "The last view"}}
	for _, row := range table.Phases {
		phases = append(phases, slices.Concat([]string{row.Shards, fmt.Sprintf("%.2f%%", 100*row.FailedShare)}, formatQuantiles(row.Receipt), formatQuantiles(row.Views[:]...)))
	}
	app.printMarkdownTable("Saved events, in ms from their scheduled time: p50, p99", phases)

	spreads := [][]string{{"Phase", "Half of the machines", "90%", "The last"}}
	for _, row := range table.Spreads {
		spreads = append(spreads, append([]string{row.Phase}, formatQuantiles(row.Machines[:]...)...))
	}
	app.printMarkdownTable("Each machine's own p50, p99", spreads)

	usagesByRoles := map[string][]*bench.Usage{}
	machines := [][]string{slices.Concat([]string{"Machine", "Runs", "Last", "In the slowest 1%", "Receipt", "Visible"}, usageHeader)}
	for _, row := range table.Machines {
		roles := strings.Join(row.Roles, ", ")
		if row.Usage != nil {
			usagesByRoles[roles] = append(usagesByRoles[roles], row.Usage)
		}
		if isDetailed || (row.Last > 0 && len(machines) <= maxLastMachineCount) {
			machines = append(machines, slices.Concat(
				[]string{row.Name, roles, formatShare(row.Last), formatShare(row.LastInTail)}, formatQuantiles(row.Receipt, row.Visible), formatMeanUsage(row.Usage)))
		}
	}
	means := [][]string{append([]string{"Runs", "Machines"}, usageHeader...)}
	for _, roles := range slices.Sorted(maps.Keys(usagesByRoles)) {
		means = append(means, append([]string{roles, fmt.Sprint(len(usagesByRoles[roles]))}, formatMeanUsage(usagesByRoles[roles]...)...))
	}
	app.printMarkdownTable("What the machines did: mean shares of their cores, or of one core for a process", means)
	app.printMarkdownTable("The machines, by how often they had the last view", machines)
}
