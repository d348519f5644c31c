package check

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

// Totals counts what a run has done so far.
type Totals struct {
	Ops, Unknown               int
	Rollouts, Abandoned        int
	Turnovers                  int
	Appends                    int
	Landed, Refused            int
	Interrupted, Twice         int // merges whose call had to be sent again; and a third time
	Discards, Raced, ForkRaced int // Raced: with a read in flight; ForkRaced: with a fork of it too
}

// Report checks entries as they come, from any number of goroutines.
type Report struct {
	found func(Violation)

	mu         sync.Mutex
	began      time.Time
	totals     Totals
	violations int
	errors     map[string]int
	ways       map[string]map[string]int // merges that name a base, by way and outcome
	drawn      map[int64]time.Duration   // when each number was
	interrupts map[string]map[string]int // by point and action
	shortcuts  map[string]int
	intoMain   []h.Span // merges that landed there at the first call
	faults     []h.Span
	stalls     []h.Span
	holdings   []h.Holding
	floods     []h.Flood
}

// NewReport returns a Report that passes each violation to found.
func NewReport(found func(Violation)) *Report {
	return &Report{
		found: found, errors: map[string]int{}, drawn: map[int64]time.Duration{}, shortcuts: map[string]int{},
		interrupts: map[string]map[string]int{}, ways: map[string]map[string]int{},
	}
}

// Add checks and counts one entry.
func (r *Report) Add(entry h.Entry) {
	var violations []Violation
	if entry.Episode != nil {
		violations = Episode(entry.Episode)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case entry.Start != nil:
		r.began = entry.Start.Time
	case entry.Episode != nil:
		r.count(entry.Episode)
		violations = append(violations, r.draws(entry.Episode)...)
	case entry.Fault != nil:
		r.faults = append(r.faults, *entry.Fault)
	case entry.Interrupt != nil:
		if r.interrupts[entry.Interrupt.On] == nil {
			r.interrupts[entry.Interrupt.On] = map[string]int{}
		}
		r.interrupts[entry.Interrupt.On][entry.Interrupt.Name]++
	case entry.Stall != nil:
		r.stalls = append(r.stalls, *entry.Stall)
	case entry.Crash != nil:
		violations = []Violation{{NoCrash, fmt.Sprintf("%s at %v: %s", entry.Crash.On, entry.Crash.From, entry.Crash.Name)}}
	case entry.Shortcut != nil:
		r.shortcuts[entry.Shortcut.Name] += entry.Shortcut.Times
	case entry.Turnover != nil:
		r.totals.Turnovers++
	case entry.Flood != nil:
		r.floods = append(r.floods, *entry.Flood)
		if f := entry.Flood; f.Peak > f.Budget || f.Rude != "" {
			violations = []Violation{{Overload, fmt.Sprintf("%+v", *f)}}
		}
	case entry.Holding != nil:
		r.holdings = append(r.holdings, *entry.Holding)
		if held := entry.Holding; held.After > held.Before {
			violations = []Violation{{NoLeak, fmt.Sprintf("%d %s are left, and there were %d before", held.After, held.Name, held.Before)}}
		}
	}
	for _, v := range violations {
		r.violations++
		r.found(v)
	}
}

// draws checks the one promise that spans episodes.
func (r *Report) draws(e *h.Episode) (violations []Violation) {
	for _, op := range e.Ops {
		if op.Drawn == 0 || op.Outcome != h.Done {
			continue
		}
		if at, again := r.drawn[op.Drawn]; again {
			violations = append(violations, Violation{FreshKeys, fmt.Sprintf("%d was drawn at %v, and by %v", op.Drawn, at, op)})
		}
		r.drawn[op.Drawn] = op.Call
	}
	return violations
}

var particulars = regexp.MustCompile(`[^ "]*[0-9][^ "]*`)

func (r *Report) count(e *h.Episode) {
	t := &r.totals
	t.Ops += len(e.Ops)
	t.Abandoned += len(e.Abandoned)
	for _, op := range e.Ops {
		if op.Outcome == h.Unknown && op.Kind != h.Read && op.Kind != h.Tail && !op.Gone {
			t.Unknown++
		}
		if op.Note != "" && !op.Gone {
			r.errors[fmt.Sprintf("%s\t%s\t%.150s", op.Door, op.Outcome, particulars.ReplaceAllString(op.Note, "_"))]++
		}
		during := func(kind h.Kind) bool {
			return slices.ContainsFunc(e.Ops, func(o h.Op) bool {
				return o.Kind == kind && o.Branch == op.Branch && o.Call < op.Return && o.Return > op.Call
			})
		}
		switch op.Kind {
		case h.Fork:
			t.Rollouts += one(!op.Gone)
		case h.Append:
			t.Appends += one(op.Outcome == h.Done)
		case h.Merge:
			r.countWay(op)
			if op.Branch == h.Main && op.Outcome == h.Done && op.Sent == 1 {
				r.intoMain = append(r.intoMain, h.Span{From: op.Call, To: op.Return})
			}
			t.Landed += one(op.Outcome == h.Done)
			t.Refused += one(op.Outcome == h.Refused)
			t.Interrupted += one(op.Sent > 1)
			t.Twice += one(op.Sent > 2)
		case h.Discard:
			t.Discards++
			t.Raced += one(during(h.Read))
			t.ForkRaced += one(during(h.Read) && during(h.Fork))
		}
	}
}

func (r *Report) countWay(merge h.Op) {
	if merge.Way == "" {
		return
	}
	if r.ways[merge.Way] == nil {
		r.ways[merge.Way] = map[string]int{}
	}
	r.ways[merge.Way][string(merge.Outcome)]++
	r.ways[merge.Way]["interrupted"] += one(merge.Sent > 1)
}

// overtakers counts the merges that were called after another, and answered before it.
func overtakers(merges []h.Span) (count int) {
	var latest time.Duration
	for _, merge := range slices.SortedFunc(slices.Values(merges), func(a, b h.Span) int { return cmp.Compare(a.From, b.From) }) {
		count += one(merge.To < latest)
		latest = max(latest, merge.To)
	}
	return count
}

func one(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// Totals returns the counts so far, and the number of violations.
func (r *Report) Totals() (Totals, int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.totals, r.violations
}

// Print sums up the run.
func (r *Report) Print(out io.Writer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()

	fmt.Fprintln(w, "\nCommonest errors\tdoor\toutcome\tmessage")
	errors := slices.SortedFunc(maps.Keys(r.errors), func(a, b string) int { return cmp.Compare(r.errors[b], r.errors[a]) })
	for _, text := range errors[:min(len(errors), 20)] {
		fmt.Fprintf(w, "%d\t%s\n", r.errors[text], text)
	}
	if len(r.interrupts) > 0 {
		fmt.Fprintln(w, "\nFault point\tabandoned\tkilled\tpaused\tstalled")
	}
	for _, point := range slices.Sorted(maps.Keys(r.interrupts)) {
		n := r.interrupts[point]
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\n", point, n["abandon"], n["kill"], n["pause"], n["stall"])
	}
	if len(r.ways) > 0 {
		fmt.Fprintln(w, "\nKind of merge\tlanded\tconflicted\tdeclined\tinterrupted")
	}
	for _, way := range slices.Sorted(maps.Keys(r.ways)) {
		n := r.ways[way]
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\n", way, n[string(h.Done)], n[string(h.Refused)], n[string(h.Failed)], n["interrupted"])
	}
	r.printWaits(w)
	if len(r.floods) > 0 {
		fmt.Fprintln(w, "\nFlood of\tserved\trefused\tpeak MiB\tbudget")
	}
	for _, f := range r.floods {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\n", f.On, f.Served, f.Refused, f.Peak>>20, f.Budget>>20)
	}
	fmt.Fprintln(w, "\nHeld\tbefore\tafter")
	for _, held := range r.holdings {
		fmt.Fprintf(w, "%s\t%d\t%d\n", held.Name, held.Before, held.After)
	}
	t := r.totals
	fmt.Fprintf(w, "\nOperations\t%d, of which %d changes had an unknown outcome\n", t.Ops, t.Unknown)
	fmt.Fprintf(w, "Rollouts\t%d, of which %d failed (%.3f%%)\n", t.Rollouts, t.Abandoned, 100*float64(t.Abandoned)/float64(max(t.Rollouts, 1)))
	fmt.Fprintf(w, "Merges\t%d landed and %d were refused; %d were interrupted, %d of them more than once\n", t.Landed, t.Refused, t.Interrupted, t.Twice)
	fmt.Fprintf(w, "Discards\t%d; %d raced a read, and %d a fork as well\n", t.Discards, t.Raced, t.ForkRaced)
	fmt.Fprintf(w, "Overtaking\t%d merges into main were answered before one that was called earlier\n", overtakers(r.intoMain))
	for _, name := range slices.Sorted(maps.Keys(r.shortcuts)) {
		fmt.Fprintf(w, "%s\tat least %d\n", name, r.shortcuts[name])
	}
	if t.Appends > 0 {
		fmt.Fprintf(w, "Appends\t%d\n", t.Appends)
	}
	if t.Turnovers > 0 {
		fmt.Fprintf(w, "Row hosts\t%d were added and removed\n", t.Turnovers)
	}
	fmt.Fprintf(w, "Faults\t%d\nViolations\t%d\n", len(r.faults), r.violations)
}

// printWaits gives the probes' longest waits during each kind of fault. With
// faults from outside, it gives each long wait and its time of day.
func (r *Report) printWaits(w io.Writer) {
	if len(r.faults) == 0 {
		fmt.Fprintln(w, "\nWaits over a second (UTC)\tprobe\tseconds")
		var last h.Span
		for _, s := range slices.SortedFunc(slices.Values(r.stalls), func(a, b h.Span) int {
			return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.From, b.From))
		}) {
			if s.To-s.From > time.Second && (s.Name != last.Name || s.To > last.To+time.Second/2) {
				fmt.Fprintf(w, "%s\t%s\t%.1f\n", r.began.Add(s.From).UTC().Format("15:04:05.0"), s.Name, (s.To - s.From).Seconds())
				last = s
			}
		}
		return
	}
	waits := map[string]map[string][]time.Duration{}
	probes := []string{"manifest", "files", "objects", "rows"}
	if slices.ContainsFunc(r.stalls, func(s h.Span) bool { return strings.HasPrefix(s.Name, "relayed") }) {
		probes = append(probes, "relayed objects", "relayed rows")
	}
	for _, fault := range r.faults {
		if waits[fault.Name] == nil {
			waits[fault.Name] = map[string][]time.Duration{}
		}
		longest := map[string]time.Duration{}
		for _, s := range r.stalls {
			if s.From < fault.To && s.To > fault.From {
				longest[s.Name] = max(longest[s.Name], s.To-s.From)
			}
		}
		for _, probe := range probes {
			waits[fault.Name][probe] = append(waits[fault.Name][probe], longest[probe])
		}
	}
	fmt.Fprintln(w, "\nLongest wait in s, median/worst\ttimes\t"+strings.Join(probes, "\t"))
	for _, name := range slices.Sorted(maps.Keys(waits)) {
		fmt.Fprintf(w, "%s\t%d", name, len(waits[name]["rows"]))
		for _, probe := range probes {
			sorted := slices.Sorted(slices.Values(waits[name][probe]))
			fmt.Fprintf(w, "\t%.1f/%.1f", sorted[len(sorted)/2].Seconds(), sorted[len(sorted)-1].Seconds())
		}
		fmt.Fprintln(w)
	}
}
