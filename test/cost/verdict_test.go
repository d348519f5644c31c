package cost

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The bounds, in buffers.
const (
	timesPlain = 5
	overhead   = 200 // for what any statement of a fork looks up: its branch, its locks, and each layer's indexes
	timesGrown = 1.5
	deeper     = 50 // for indexes that have gained a level
)

// cost is a shape's buffers at one size.
type cost struct{ plain, fork int }

// A cell is a shape in a state.
type cell struct {
	state, shape string
	example      statement
	costs        []cost // in the small shop, in the large one, and there after ten times the writes, if the state has any
}

func (c *cell) name() string { return c.state + " " + c.shape }

// excess returns the fork's buffers as a multiple of the bound that it comes nearest to, or passes furthest, and names that bound.
func (c *cell) excess() (times float64, bound string) {
	weigh := func(name string, buffers int, allowed float64) {
		if over := float64(buffers) / allowed; over > times {
			times, bound = over, name
		}
	}
	for _, at := range c.costs {
		weigh("plain", at.fork, float64(timesPlain*at.plain+overhead))
	}
	if strings.HasPrefix(c.shape, "kept/") { // these cost nothing once the door has the rows, so their growth says only when it fetched
		return times, bound
	}
	for i := 1; i < len(c.costs); i++ {
		before, at := c.costs[i-1], c.costs[i]
		natural := max(1, float64(at.plain)/float64(before.plain)) // a statement that is not short grows as it does in PostgreSQL
		weigh([]string{"rows", "writes"}[i-1], at.fork, timesGrown*natural*float64(before.fork)+deeper)
	}
	return times, bound
}

const (
	cliffsFile   = "testdata/cliffs.txt"
	cliffsHeader = "# State, shape, and buffers as a multiple of the bound, on PostgreSQL 18. Written by: go test ./test/cost -update\n"

	// A cell is listed from a little under its bound, and called mended only well under it, so that none flickers.
	listedFrom, mendedUnder = 0.9, 0.8
	// worse is how many times its listed excess makes a known cliff a new one.
	worse = 2
	// beyondDoubt is the excess at which a known cliff is not run at the next size. Some read millions of buffers there.
	beyondDoubt = 3
)

// cliffs has the excess of each cell that is known to miss a bound, by its name.
type cliffs map[string]float64

// readCliffs returns none unless this run is the one that they were listed for.
func readCliffs(t *testing.T) cliffs {
	if *strict || !isQuick() {
		return nil
	}
	text, err := os.ReadFile(cliffsFile)
	require.NoError(t, err)
	known := cliffs{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), cliffsHeader)) {
		var c cell
		var times float64
		_, err := fmt.Sscan(line, &c.state, &c.shape, &times)
		require.NoError(t, err, "%s has the line %q", cliffsFile, line)
		known[c.name()] = times
	}
	return known
}

// confirmed reports whether a larger size could tell nothing new of a cell. An update runs all, to list the worst.
func (known cliffs) confirmed(c *cell) bool {
	times, _ := c.excess()
	return !*rewrite && known[c.name()] > 0 && times > beyondDoubt
}

func (known cliffs) update(t *testing.T, cells []*cell) {
	for _, c := range cells {
		delete(known, c.name())
		if times, _ := c.excess(); times >= listedFrom {
			known[c.name()] = times
		}
	}
	text := []byte(cliffsHeader)
	for _, name := range slices.Sorted(maps.Keys(known)) {
		text = fmt.Appendf(text, "%s %.1f\n", name, known[name])
	}
	require.NoError(t, os.WriteFile(cliffsFile, text, 0o644))
}

type verdict string

const (
	within    verdict = "ok"
	stillOpen verdict = "known"
	mended    verdict = "MENDED"
	missed    verdict = "CLIFF"
)

func (known cliffs) verdict(c *cell) verdict {
	times, _ := c.excess()
	was, listed := known[c.name()]
	switch {
	case times > max(1, worse*was):
		return missed
	case !listed:
		return within
	case times < mendedUnder:
		return mended
	}
	return stillOpen
}

// conclude fails the test for each new cliff, and prints the table.
func conclude(t *testing.T, cells []*cell, known cliffs) {
	if *rewrite && !t.Failed() {
		known.update(t, cells)
	}
	slices.SortFunc(cells, func(a, b *cell) int {
		x, _ := a.excess()
		y, _ := b.excess()
		return cmp.Or(cmp.Compare(y, x), cmp.Compare(a.name(), b.name()))
	})
	var table strings.Builder
	columns := tabwriter.NewWriter(&table, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "verdict\texcess\tbound\tstate\tshape\tfork/plain\trows x10\twrites x10\tstatement")
	counts := map[verdict]int{}
	for _, c := range cells {
		v, costs := known.verdict(c), []string{"-", "-", "-"}
		counts[v]++
		for i, at := range c.costs {
			costs[i] = fmt.Sprintf("%d/%d", at.fork, at.plain)
		}
		times, bound := c.excess()
		fmt.Fprintf(columns, "%s\t%.2f\t%s\t%s\t%s\t%s\t%s\n", v, times, bound, c.state, c.shape, strings.Join(costs, "\t"), c.example)
		if v == missed && known != nil { // otherwise the table begins with them
			t.Errorf("%s reads %.1f times what the bound %q allows; fork/plain buffers: %s\n%s", c.name(), times, bound, costs, c.example)
		}
	}
	require.NoError(t, columns.Flush())
	t.Log("\n" + table.String())
	if counts[mended] > 0 {
		t.Logf("%d listed cliffs are mended: take them out with -update", counts[mended])
	}
	assert.Zero(t, counts[missed], "so many of %d cells miss a bound", len(cells))
}

func TestVerdicts(t *testing.T) {
	for _, test := range []struct {
		name   string
		costs  []cost
		listed float64
		want   verdict
	}{
		{"level", []cost{{10, 100}, {12, 120}, {12, 130}}, 0, within},
		{"far above plain", []cost{{10, 300}, {10, 300}}, 0, missed},
		{"grows with the rows", []cost{{100, 100}, {100, 600}}, 0, missed},
		{"grows with the writes", []cost{{100, 100}, {100, 100}, {100, 600}}, 0, missed},
		{"a scan grows as plain's does", []cost{{100, 300}, {1000, 3000}}, 0, within},
		{"as listed", []cost{{10, 2500}, {10, 2500}}, 10, stillOpen},
		{"far worse than listed", []cost{{10, 2500}, {10, 2500}}, 4, missed},
		{"listed, and now level", []cost{{10, 100}, {10, 100}}, 10, mended},
	} {
		c, known := &cell{costs: test.costs}, cliffs{}
		if test.listed > 0 {
			known[c.name()] = test.listed
		}
		require.Equal(t, test.want, known.verdict(c), test.name)
	}
}
