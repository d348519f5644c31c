package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/bench"
)

func printRollouts(w io.Writer, r bench.Result, flags benchFlags) {
	printWaits(w, r.Times)
	if len(r.Samples) > 0 {
		printTable(w, "SECONDS\tROLLOUTS\tTO RECLAIM\tHELD\tMEMORY\tROW P50 MS\tFILE P50 MS\tOBJECT P50 MS", r.Samples, sampleCells)
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "%d rollouts verified in %.1f s, %.0f an hour; %d merged; at most %d live\n",
		r.Rollouts, r.Seconds, float64(r.Rollouts)/r.Seconds*3600, r.Merged, r.PeakLive)
	fmt.Fprintf(w, "storage held: %s before, %s at the end, %s after %.1f s of reclaim\n",
		formatHeld(r.Held[0]), formatHeld(r.Held[1]), formatHeld(r.Held[2]), r.ReclaimSeconds)
	switch {
	case r.Rollouts == 0:
	case flags.config.Parts > 1:
		fmt.Fprintln(w, "rollouts per hour per core: run each part with --json, and give the outputs to 'tine bench sum'")
	case flags.cores > 0:
		fmt.Fprintf(w, "%.0f rollouts per hour per core, counting %g cores as busy throughout\n", float64(r.Rollouts)/r.Seconds*3600/flags.cores, flags.cores)
	case r.Servers.Total() > 0:
		fmt.Fprintf(w, "%.0f rollouts per hour per core, from the user and system time of every server process, main's writes and reclaim included\n",
			float64(r.Rollouts)/r.Servers.Total()*3600)
		printCPU(w, r)
	default:
		fmt.Fprintln(w, "rollouts per hour per core: unknown; give --pid for local servers, or --cores")
	}
}

func printPlain(w io.Writer, r bench.Result) {
	printWaits(w, r.Times)
	fmt.Fprintf(w, "%d rollouts in %.1f s, unchecked\n", r.Rollouts, r.Seconds)
	printCPU(w, r)
}

func printCPU(w io.Writer, r bench.Result) {
	each := 1000 / float64(max(r.Rollouts, 1))
	fmt.Fprintf(w, "CPU for each rollout: %.0f ms in servers (%s), and %.0f ms in the clients and the model\n",
		r.Servers.Total()*each, formatCPU(r.Servers, each), r.OwnCPU*each)
}

func formatCPU(usage bench.Usage, scale float64) string {
	var parts []string
	for _, program := range slices.Sorted(maps.Keys(usage.CPU)) {
		if used := usage.CPU[program]; used > usage.Total()/1000 {
			parts = append(parts, fmt.Sprintf("%s %.4g", program, used*scale))
		}
	}
	return strings.Join(parts, ", ")
}

func formatHeld(stores []api.StoreStatus) string {
	var held api.Usage
	for _, store := range stores {
		held.Versions += store.Held.Versions
		held.Bytes += store.Held.Bytes
	}
	return fmt.Sprintf("%s in %s", plural(int(held.Versions), "version"), formatBytes(held.Bytes))
}

func sampleCells(s *bench.Sample) []any {
	var memory uint64
	for _, bytes := range s.Servers.Resident {
		memory += bytes
	}
	p50 := map[string]float64{}
	for _, wait := range s.Waits.Waits() {
		p50[wait.Name] = wait.P50
	}
	return []any{int(s.Seconds), s.Verified, s.Discarded, formatHeld(s.Held), formatBytes(int64(memory)), p50["row by key"], p50["file read"], p50["object get"]}
}

func printRate(w io.Writer, call string, r bench.Rate) {
	printWaits(w, r.Times)
	fmt.Fprintf(w, "%s in %.2f s: %.1f a second\n", plural(r.Calls, call), r.Seconds, float64(r.Calls)/r.Seconds)
	if each := 1000 / float64(r.Calls); r.Servers.Total() > 0 {
		fmt.Fprintf(w, "CPU for each, with all else that the run did: %.3g ms (%s)\n", r.Servers.Total()*each, formatCPU(r.Servers, each))
	}
}

func printComparison(w io.Writer, c bench.Comparison) {
	header := "P50 (P99) µs\t" + strings.ToUpper(strings.Join(c.Places, "\t")) + "\tDEEP/DEPTH 1\tDEEP/MAIN"
	printTable(w, header, c.Shapes, func(shape bench.Shape) []any {
		cells := []any{shape.Name}
		for _, place := range c.Places {
			cell := "-"
			if wait, ok := shape.Waits[place]; ok {
				cell = fmt.Sprintf("%.0f (%.0f)", wait.P50*1000, wait.P99*1000)
			}
			cells = append(cells, cell)
		}
		for _, place := range []string{"depth 1", "main"} {
			cell := "-"
			if wait, ok := shape.Waits[place]; ok {
				cell = fmt.Sprintf("%.2f", shape.Waits["deep"].P50/wait.P50)
			}
			cells = append(cells, cell)
		}
		return cells
	})
	fmt.Fprintln(w)
}

func printWaits(w io.Writer, times *bench.Times) {
	printTable(w, "OPERATION\tCOUNT\tP50 MS\tP99 MS\tMAX MS", times.Waits(), func(wait bench.Wait) []any {
		return []any{wait.Name, wait.Count, fmt.Sprintf("%.2f", wait.P50), fmt.Sprintf("%.2f", wait.P99), fmt.Sprintf("%.2f", wait.Max)}
	})
	fmt.Fprintln(w)
}

func printTallies(w io.Writer, o bench.Outcome) {
	for _, kind := range []struct {
		name string
		*bench.Tally
	}{{"retries", o.Retries}, {"failures", o.Failures}, {"mismatches", o.Mismatches}} {
		fmt.Fprintf(w, "%s: %d\n", kind.name, kind.Count)
		for _, message := range kind.First {
			fmt.Fprintf(w, "  %s\n", message)
		}
	}
}
