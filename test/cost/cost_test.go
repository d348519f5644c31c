// Package cost judges what a fork's statements cost, by the buffers that PostgreSQL reads for them. It runs each in a fork
// and in a plain database with the same rows, in each state and at three sizes, and compares the answers too.
// See docs/contributing.md, and journal/a-judge-of-cost.md for why it measures as it does.
package cost

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// The defaults are the quick form, of which testdata/cliffs.txt holds. They lie on both sides of the rewriter's thresholds.
var (
	rows      = flag.Int("rows", 100_000, "orders in the large shop; the small one has a tenth")
	writes    = flag.Int("writes", 55_000, "orders that a state writes, after a tenth of them")
	seed      = flag.Uint64("seed", 1, "of the constants and the generated statements")
	generated = flag.Int("generated", 8, "how many statements to generate")
	only      = flag.String("shapes", "", "run only the shapes that match this regular expression")
	strict    = flag.Bool("strict", false, "allow no known cliff")
	itemize   = flag.Bool("itemize", false, "print each statement that the servers ran, with its buffers")
	rewrite   = flag.Bool("update", false, "write "+cliffsFile+" anew, for the states and shapes that ran")
)

// A size is how many orders there are, and how many of them have been written.
type size struct{ rows, writes int }

func TestCost(t *testing.T) {
	require.True(t, *rows >= 20_000 && *writes >= 1000 && *writes <= *rows*3/4, "-rows must be 20,000 or more, and -writes from 1,000 to three quarters of it")
	require.False(t, *rewrite && (*strict || !isQuick()), "-update takes no other seed or size, and is not -strict")
	known := readCliffs(t)
	var mu sync.Mutex
	var cells []*cell
	t.Cleanup(func() { conclude(t, cells, known) }) // once all the states have ended
	for _, st := range states {
		t.Run(st.name, func(t *testing.T) {
			t.Parallel()
			judged := judge(t, st, known)
			mu.Lock()
			defer mu.Unlock()
			cells = append(cells, judged...)
		})
	}
}

// isQuick reports whether the statements and the data are those for which the cliffs were listed.
func isQuick() bool {
	return !slices.ContainsFunc([]string{"rows", "writes", "seed"}, func(name string) bool {
		f := flag.Lookup(name)
		return f.Value.String() != f.DefValue
	})
}

// judge gives a state a cluster of its own. All branches share a table's history and statistics, so one state would colour the next.
func judge(t *testing.T, st state, known cliffs) []*cell {
	options := cluster.Options{Nodes: 1, RowHosts: st.rowHosts, Faults: true, Env: []string{"TINE_WAIT_reclaim=100ms", "TINE_WAIT_host_reclaim=100ms"}}
	for _, setting := range serverSettings {
		options.Flags = append(options.Flags, "--postgres-set", setting)
	}
	c := cluster.Start(t, options)
	m := newMeter(t, c)
	exec(t, m.servers[0], "CREATE DATABASE "+plainDatabase)
	// Both are loaded before any fork exists, for which main would keep a history of the load.
	small, large := newShop(t, c, "small", *rows/10), newShop(t, c, "large", *rows)
	large.awaitMirrors()
	c.StallAll(t, "reclaim.before.audit") // which reads all the catalogs, in each round
	if st.rowHosts > 0 {                  // which pull the load with its history, at a pace that would decide what their indexes are left like
		small.settle()()
		large.settle()()
	}

	cells := map[string]*cell{}
	for _, step := range []struct {
		*shop
		tables, writes int
	}{{small, 4, *writes / 10}, {large, 40, *writes / 10}, {large, 0, *writes}} {
		s := step.shop
		if s.fork == nil {
			if st.catalogs {
				s.addTables(step.tables)
			}
			s.vacuumOwn()
			s.fork = s.open(c.Fork(t, "main"))
		} else if st.write == nil {
			break
		}
		if st.write != nil {
			st.write(s, s.written+1, step.writes)
			s.written = step.writes
		}
		shapes, release := drawShapes(t, size{s.rows, s.written}), s.settle()
		for _, turn := range []int{reads, keptReads, rolledBack} {
			const recalled = "tine_sql_recalled_total"
			before := c.Counted(t, recalled)
			for _, sh := range shapes {
				if sh.turn() != turn || sh.is("catalog") && !st.catalogs {
					continue
				}
				if cells[sh.name] == nil {
					cells[sh.name] = &cell{state: st.name, shape: sh.name}
				}
				if its := cells[sh.name]; !known.confirmed(its) {
					its.example, its.costs = sh.draws[0], append(its.costs, compare(m, s, sh))
				}
			}
			require.True(t, turn == keptReads || c.Counted(t, recalled) == before, "a kept answer hid a cost")
		}
		release()
	}
	return slices.Collect(maps.Values(cells))
}

// compare fails the test for a wrong answer, whatever is known of its cost.
func compare(m *meter, s *shop, sh shape) cost {
	t, where := s.t, fmt.Sprintf("%s, with %d of %d orders written: %s", sh.name, s.written, s.rows, sh.draws[0])
	plain, fork := m.measure(s.plain, sh), m.measure(s.fork, sh)
	assert.Equal(t, plain.answers, fork.answers, "A WRONG ANSWER to %s", where)
	require.True(t, plain.buffers > 0 && (fork.buffers > 0 || sh.is("kept")), "the meter missed %s", where)
	if *itemize {
		fmt.Printf("%s %s\n%8d  in plain PostgreSQL\n%s\n", t.Name(), where, plain.bill.total(), fork.bill)
	}
	return cost{plain: plain.buffers, fork: fork.buffers}
}
