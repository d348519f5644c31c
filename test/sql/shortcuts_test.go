package sql

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
	"github.com/tinedb/tine/test/grammar"
)

// styles are the settings of each fork's sessions. Both schemas have the same tables.
var styles = []string{
	`SET search_path = east, extra`,
	`SET search_path = west; SET timezone = 'Asia/Tokyo'; SET datestyle = 'SQL, DMY'; SET app.tenant = '2'`,
	`SET search_path = east; SET timezone = 'America/Lima'; SET extra_float_digits = -8; SET bytea_output = escape;
		SET intervalstyle = iso_8601; SET quote_all_identifiers = on; SET app.tenant = '1'`,
	`SET search_path = extra, west, east; SET datestyle = 'German'; SET array_nulls = off; SET transform_null_equals = on`,
}

// untilKept is enough repeats of a read for the door to keep its answer, and the rows behind it.
const untilKept = 20

// A pair is a fork and a plain database, with a session of each style in both.
type pair struct {
	branch      client.Branch
	plain, tine []*session
}

func inEachStyle(t *testing.T, url string) (sessions []*session) {
	for _, style := range styles {
		s := connect(t, url)
		s.must(style)
		sessions = append(sessions, s)
	}
	return sessions
}

// descend moves the pair to a new fork.
func (p *pair) descend(t *testing.T, c *cluster.Cluster) {
	for _, s := range p.tine {
		s.close()
	}
	p.branch = c.Fork(t, p.branch.Name)
	p.tine = inEachStyle(t, p.branch.DatabaseURL())
}

// TestShortcutsChangeNoAnswer draws statements from testdata/random/shortcuts.txt. Sibling forks run each at once, through
// a node that puts every write that it can in a shared transaction. Main changes meanwhile.
func TestShortcutsChangeNoAnswer(t *testing.T) {
	share(t)
	c := cluster.Start(t, cluster.Options{
		Nodes: 1, Faults: true, Flags: []string{"--postgres-set", "fsync=off"},
		Env: []string{"TINE_PLANTED_BUGS=every-shortcut", "TINE_WAIT_grounded=0s"},
	})
	tables, err := os.ReadFile("testdata/random/shortcuts.sql")
	require.NoError(t, err)
	setup := `SET check_function_bodies = off; DROP SCHEMA IF EXISTS east, west, extra CASCADE; CREATE SCHEMA extra; CREATE EXTENSION citext SCHEMA extra;`
	for i, schema := range []string{"east", "west"} {
		setup += strings.NewReplacer("@schema", schema, "@offset", strconv.Itoa(i)).Replace(string(tables))
	}
	g := grammar.Read(t, "testdata/random/shortcuts.txt")
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) { playShortcuts(t, c, setup, g, seed) })
	}
	for _, metric := range []string{"tine_sql_recalled_total", "tine_sql_composed_total", "tine_sql_shared_writes_total"} {
		count := c.Counted(t, metric)
		t.Log(metric, count)
		require.Positive(t, count, metric)
	}
}

func playShortcuts(t *testing.T, c *cluster.Cluster, setup string, g grammar.Grammar, seed int) {
	main := connect(t, c.Plan.DatabaseURL())
	main.must(setup)
	pairs := make([]*pair, 4)
	for i := range pairs {
		plain, err := url.Parse(c.Plan.DatabaseURL())
		require.NoError(t, err)
		plain.Path = fmt.Sprintf("plain_%d_%d", seed, i)
		main.must("CREATE DATABASE " + plain.Path)
		connect(t, plain.String()).must(setup)
		pairs[i] = &pair{branch: c.Branch(t, "main"), plain: inEachStyle(t, plain.String())}
		pairs[i].descend(t, c)
	}
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	var reads []string
	for round := 1; round <= *statements/2 && !t.Failed(); round++ {
		if round%20 == 0 {
			pairs[random.IntN(2)].descend(t, c)
		}
		main.must(styles[random.IntN(2)])
		main.outcome(g.Expand(random, "{write}"))

		// Forks of one style can share a transaction. Some sit a write out, so that they come to differ.
		sql, repeats, idle := g.Expand(random, "{write}"), 1, random.IntN(2*len(pairs))
		switch kind := random.IntN(4); {
		case kind == 0 && len(reads) > 0:
			sql, repeats = reads[random.IntN(len(reads))], 2
		case kind <= 1:
			sql, repeats = g.Expand(random, "{read}"), untilKept
			reads = append(reads, sql)
		}
		first, extended := random.IntN(len(styles)), random.IntN(2) == 0
		var wanted, running sync.WaitGroup
		wanted.Add(len(pairs))
		for i, p := range pairs {
			style := (first + i/3) % len(styles)
			plain, tine := p.plain[style], p.tine[style]
			plain.extended, tine.extended = extended, extended
			if i == idle {
				wanted.Done()
				continue
			}
			running.Go(func() {
				want := plain.outcome(sql)
				wanted.Done()
				wanted.Wait()
				for range repeats {
					if !same(t, tine, fmt.Sprintf("in style %d: %s", style, sql), want, tine.outcome(sql)) {
						return
					}
				}
			})
		}
		running.Wait()
	}
	for _, p := range pairs {
		for _, table := range []string{"east.people", "east.orders", "west.people", "west.orders"} {
			agree(t, p.plain[0], p.tine[0], "TABLE "+table)
		}
	}
}
