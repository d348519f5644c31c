package sql

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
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
	g := readGrammar(t)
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
							s.outcome(g.expand(random, "{write}"))
							time.Sleep(5 * time.Millisecond)
						}
					})
				}

				random := rand.New(rand.NewPCG(uint64(seed), 0))
				for range *statements {
					if !r.step(sqltext.Statement{Text: g.expand(random, "{statement}")}) {
						return
					}
				}
				r.step(sqltext.Statement{Text: "COMMIT"})
			})
		})
	}
}

// grammar lists the alternatives of each rule. An alternative names a rule as {rule}.
type grammar map[string][]string

func readGrammar(t *testing.T) grammar {
	text, err := os.ReadFile("testdata/random/grammar.txt")
	require.NoError(t, err)
	g, rule := grammar{}, ""
	for line := range strings.Lines(string(text)) {
		if name, alternatives, ok := strings.Cut(line, " ::="); ok {
			rule, line = "{"+name+"}", alternatives
		}
		if line = strings.TrimSpace(line); line != "" {
			g[rule] = append(g[rule], strings.Split(line, " | ")...)
		}
	}
	return g
}

var reference = regexp.MustCompile(`\{\w+\}`)

func (g grammar) expand(random *rand.Rand, text string) string {
	return reference.ReplaceAllStringFunc(text, func(rule string) string {
		return g.expand(random, g[rule][random.IntN(len(g[rule]))])
	})
}
