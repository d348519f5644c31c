package sql

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/test/grammar"
)

var (
	firstSeed  = flag.Int("seed", 1, "the first seed of TestRandomStatements")
	seeds      = flag.Int("seeds", 1, "how many seeds to run")
	statements = flag.Int("statements", 400, "statements for each seed")
)

// TestRandomStatements draws statements from testdata/random/grammar.txt, while
// a sibling, and in the deep shape main, run others.
func TestRandomStatements(t *testing.T) {
	setup, err := os.ReadFile("testdata/random/schema.sql")
	require.NoError(t, err)
	g := grammar.Read(t, "testdata/random/grammar.txt")
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			inBothShapes(t, string(setup), func(r *run) {
				ctx, stop := context.WithCancel(r.t.Context())
				var others sync.WaitGroup
				defer others.Wait()
				defer stop()
				urls := []string{shared.Fork(r.t, r.branch.Name).DatabaseURL()}
				if r.deep {
					urls = append(urls, shared.Plan.DatabaseURL())
				}
				for i, url := range urls {
					s, random := connect(r.t, url), rand.New(rand.NewPCG(uint64(seed), uint64(1+i)))
					others.Go(func() {
						for ctx.Err() == nil {
							s.outcome(g.Expand(random, "{write}"))
							time.Sleep(5 * time.Millisecond)
						}
					})
				}

				random := rand.New(rand.NewPCG(uint64(seed), 0))
				for range *statements {
					if !r.step(sqltext.Statement{Text: g.Expand(random, "{statement}")}) {
						return
					}
				}
				r.step(sqltext.Statement{Text: "COMMIT"})
			})
		})
	}
}

// TestRandomMigrations mixes schema changes with writes, from testdata/random/migrations.txt.
func TestRandomMigrations(t *testing.T) {
	const setup = `
		CREATE TABLE t1 (id int PRIMARY KEY, a varchar(3) UNIQUE, b int);
		CREATE TABLE t2 (id int PRIMARY KEY, a int CONSTRAINT n1 REFERENCES t1);
		CREATE TABLE t3 (id int, c text);
		CREATE VIEW v_n1 AS SELECT b AS x FROM t1;
		INSERT INTO t1 VALUES (1, '1', 1), (2, '2', NULL), (3, NULL, 3);
		INSERT INTO t2 VALUES (1, 1), (2, 1);
		INSERT INTO t3 VALUES (1, '1'), (1, '1'), (2, NULL)`
	g := grammar.Read(t, "testdata/random/migrations.txt")
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			inBothShapes(t, setup, func(r *run) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				valid := 0
				for range *statements / 4 {
					// One in eight is taken as it comes, so that errors are compared too.
					text, redraw := g.Expand(random, "{statement}"), random.IntN(8) > 0
					for tries := 0; redraw && tries < 50 && !r.accepts(text); tries++ {
						text = g.Expand(random, "{statement}")
					}
					if r.accepts(text) {
						valid++
					}
					if !r.step(sqltext.Statement{Text: text}) {
						return
					}
				}
				require.Greater(r.t, valid, *statements/4*3/4, "too few statements succeed")
				r.step(sqltext.Statement{Text: "COMMIT"})
			})
		})
	}
}

// accepts reports whether a statement would succeed next on the plain database, and leaves no trace of it.
func (r *run) accepts(sql string) bool {
	if r.plain[0] == nil {
		r.plain[0] = connect(r.t, r.plainURL)
	}
	s, begin, undo := r.plain[0], "BEGIN", "ROLLBACK"
	switch {
	case sql == "COMMIT", sql == "ROLLBACK":
		return true
	case s.TxStatus() == 'E', sql == "BEGIN":
		return s.TxStatus() != 'E'
	case s.TxStatus() == 'T':
		begin, undo = "SAVEPOINT trial", "ROLLBACK TO trial; RELEASE trial"
	}
	s.must(begin)
	defer s.must(undo)
	return !strings.HasPrefix(s.outcome(sql), "error")
}
