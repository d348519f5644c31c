// Package migrations times what a test runner does first, in forks beside plain PostgreSQL: it makes a database and migrates it.
package migrations

import (
	"context"
	"crypto/rand"
	_ "embed" // for the steps
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"text/template"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

//go:embed steps.sql
var stepsSQL string

var steps = template.Must(template.New("").Parse(stepsSQL))

// Config describes a run.
type Config struct {
	Client *client.Client
	Plain  string // the URL of a server with no Tine, on which databases may be made
	Seed   int
	Tables int
	AtOnce []int // how many databases are migrated together, for each Timing
}

// A Timing is how long it took for all of some databases to be made and migrated, in milliseconds.
type Timing struct {
	AtOnce     int     `json:"at_once"`
	Statements int     `json:"statements"` // in each
	Plain      float64 `json:"plain"`
	Forks      float64 `json:"forks"`
	Again      float64 `json:"again"` // in as many further forks
}

// Run fails if any statement's result in a fork differs from the plain one.
func Run(ctx context.Context, config Config) (timings []Timing, err error) {
	for _, count := range config.AtOnce {
		t, err := config.compare(ctx, count)
		if err != nil {
			return nil, err
		}
		timings = append(timings, t)
	}
	return timings, nil
}

func (c Config) compare(ctx context.Context, count int) (t Timing, err error) {
	name := "m" + strings.ToLower(rand.Text()[:6]) // so that no earlier run has done any of the work
	script, err := c.script(name)
	if err != nil {
		return t, err
	}
	t = Timing{AtOnce: count, Statements: len(script)}
	var want, got []string
	if t.Plain, want, err = together(ctx, slices.Repeat([]string{c.Plain}, count), name, script); err != nil {
		return t, fmt.Errorf("on the plain server: %w", err)
	}
	for _, took := range []*float64{&t.Forks, &t.Again} {
		if *took, got, err = c.inForks(ctx, count, name, script); err != nil {
			return t, fmt.Errorf("in a fork: %w", err)
		}
		for i := range want {
			if got[i] != want[i] {
				return t, fmt.Errorf("%s gave %.200q in a fork, and %.200q on the plain server", script[i%len(script)], got[i], want[i])
			}
		}
	}
	return t, nil
}

func (c Config) inForks(ctx context.Context, count int, name string, script []string) (took float64, results []string, err error) {
	forks, err := c.Client.Branches(ctx, api.ForkRequest{Count: count, TTLSeconds: time.Hour.Seconds()})
	if err != nil {
		return 0, nil, err
	}
	var urls []string
	var discard api.DiscardRequest
	for _, fork := range forks {
		urls, discard.Branches = append(urls, fork.DatabaseURL()), append(discard.Branches, fork.Name)
	}
	took, results, err = together(ctx, urls, name, script)
	return took, results, errors.Join(err, c.Client.Discard(ctx, discard))
}

var columnTypes = []string{"text", "integer NOT NULL DEFAULT 0", "numeric(10, 2)", "varchar(50)", "jsonb", "date", "boolean NOT NULL DEFAULT true", "uuid"}

// script returns a migration's statements. A third of its tables get rows, and after half of them an earlier one is revised.
func (c Config) script(prefix string) ([]string, error) {
	random := mathrand.New(mathrand.NewPCG(uint64(c.Seed), 0))
	table := func(i int) string { return fmt.Sprint(prefix, "_", i) }
	var text strings.Builder
	text.WriteString("CREATE TABLE applied (id serial PRIMARY KEY, step text NOT NULL)\n")
	for i := range c.Tables {
		model := map[string]any{"Table": table(i), "Seeded": random.IntN(3) == 0, "Width": 101 + i}
		var columns []string
		for j := range 2 + random.IntN(8) {
			columns = append(columns, fmt.Sprintf("field_%d %s", j, columnTypes[random.IntN(len(columnTypes))]))
		}
		model["Columns"] = columns
		if i > 0 {
			model["Parent"] = table(random.IntN(i))
		}
		if i > 0 && random.IntN(2) == 0 {
			model["Revised"] = table(random.IntN(i))
		}
		if err := steps.Execute(&text, model); err != nil {
			return nil, err
		}
	}
	text.WriteString("SELECT table_name, column_name, data_type, is_nullable FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, ordinal_position")
	return strings.Split(text.String(), "\n"), nil
}

// together migrates a new database through each URL, and then drops them. It returns the time until the last had ended, and all results.
func together(ctx context.Context, urls []string, name string, script []string) (float64, []string, error) {
	results, firsts := make([][]string, len(urls)), make([]*pgconn.PgConn, len(urls))
	var group errgroup.Group
	start := time.Now()
	for i, url := range urls {
		group.Go(func() (err error) {
			if firsts[i], err = pgconn.Connect(ctx, url); err == nil {
				results[i], err = migrate(ctx, firsts[i], url, fmt.Sprint(name, "_", i), script)
			}
			return err
		})
	}
	err := group.Wait()
	took := float64(time.Since(start).Microseconds()) / 1000
	for i, first := range firsts {
		if first != nil {
			err = errors.Join(err, first.Exec(ctx, fmt.Sprintf("DROP DATABASE IF EXISTS %s_%d (FORCE)", name, i)).Close(), first.Close(ctx))
		}
	}
	return took, slices.Concat(results...), err
}

func migrate(ctx context.Context, first *pgconn.PgConn, url, database string, script []string) (results []string, err error) {
	if err := first.Exec(ctx, "CREATE DATABASE "+database).Close(); err != nil {
		return nil, err
	}
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.Database = database
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	for _, statement := range script {
		all, err := conn.Exec(ctx, statement).ReadAll()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", statement, err)
		}
		results = append(results, fmt.Sprintf("%s %s", all[0].CommandTag, all[0].Rows))
	}
	return results, nil
}
