// Package queries times reports, searches and bulk writes in forks beside main, and compares their answers.
package queries

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

//go:embed *.sql groups
var scripts embed.FS

// A group is a file of entries. Each has a name, in a comment, and statements of which only the last is timed.
type group struct {
	name, file string
	before     string // run on main
	changes    bool
}

// Those that change things come last, since what main rolls back slows its scans.
var groups = []group{
	{name: "reports", file: "reports"}, // the 22 shapes of TPC-H, in its order
	{name: "scans", file: "scans"},
	{name: "searches", file: "searches"},
	{name: "rewritten", file: "rewritten"},
	{name: "indexes", file: "indexes", changes: true},
	{name: "bulk", file: "bulk", changes: true},
	{name: "analyzed", file: "bulk", before: "ANALYZE", changes: true},
	{name: "truncate", file: "truncate", changes: true},
}

// Groups lists the names that Config.Only takes.
func Groups() (names []string) {
	for _, g := range groups {
		names = append(names, g.name)
	}
	return names
}

// Config describes a run.
type Config struct {
	Client   *client.Client
	Seed     int
	Orders   int // there are about 14 times as many rows in all
	Rounds   int
	Only     []string // groups; all if it is empty
	Progress io.Writer
}

// A Timing has one query's median times, in milliseconds.
type Timing struct {
	Group string  `json:"group"`
	Name  string  `json:"name"`
	Main  float64 `json:"main"`
	Fresh float64 `json:"fresh"` // in a fork of which no table has been written, there or in main
	// Written is in a fork whose large tables have all been written, both there and in main.
	Written float64 `json:"written"`
}

// leftoverTTL ends the branches of a run that was killed.
const leftoverTTL = 6 * time.Hour

// Run fails if a fork's answer is not main's. The written fork and main take the same writes, so all three hold the same rows.
func Run(ctx context.Context, c Config) (timings []Timing, err error) {
	for _, name := range c.Only {
		if !slices.Contains(Groups(), name) {
			return nil, fmt.Errorf("no group is named %q: choose from %s", name, strings.Join(Groups(), ", "))
		}
	}
	trunk, err := c.Client.Branch(ctx, "main")
	if err != nil {
		return nil, err
	}
	main, err := pgx.Connect(ctx, trunk.DatabaseURL())
	if err != nil {
		return nil, err
	}
	defer main.Close(ctx)
	if err := c.load(ctx, main); err != nil {
		return nil, fmt.Errorf("loading: %w", err)
	}
	written, discardWritten, err := c.fork(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, discardWritten()) }()
	for _, conn := range []*pgx.Conn{written, main} {
		if _, err := conn.Exec(ctx, c.script("writes.sql")); err != nil {
			return nil, err
		}
	}
	for sql := range strings.SplitSeq(c.script("rewrites.sql"), ";") { // each is a transaction
		if _, err := main.Exec(ctx, sql); err != nil {
			return nil, err
		}
	}
	fresh, discardFresh, err := c.fork(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, discardFresh()) }()
	for _, g := range groups {
		if len(c.Only) > 0 && !slices.Contains(c.Only, g.name) {
			continue
		}
		more, err := c.time(ctx, g, main, fresh, written)
		timings = append(timings, more...)
		if err != nil {
			return timings, err
		}
	}
	return timings, nil
}

func (c Config) time(ctx context.Context, g group, main, fresh, written *pgx.Conn) (timings []Timing, err error) {
	if _, err := main.Exec(ctx, g.before); err != nil {
		return nil, err
	}
	for _, entry := range strings.Split("\n"+c.script("groups/"+g.file+".sql"), "\n-- ")[1:] {
		name, sql, _ := strings.Cut(strings.TrimSpace(entry), "\n")
		fmt.Fprintf(c.Progress, "Timing %s: %s.\n", g.name, name)
		medians, err := c.compare(ctx, g, strings.Split(sql, ";\n"), main, fresh, written)
		if err != nil {
			return timings, fmt.Errorf("%s: %w", name, err)
		}
		timings = append(timings, Timing{g.name, name, medians[0], medians[1], medians[2]})
	}
	return timings, nil
}

func (c Config) schema() string { return fmt.Sprintf("bench_%d_books_%d", c.Seed, c.Orders) }

func (c Config) fill(sql string) string {
	return strings.NewReplacer("bench", c.schema(), ":orders", strconv.Itoa(c.Orders), ":seed", strconv.Itoa(c.Seed)).Replace(sql)
}

func (c Config) script(name string) string {
	text, _ := scripts.ReadFile(name) // it is embedded
	return c.fill(string(text))
}

func (c Config) load(ctx context.Context, main *pgx.Conn) error {
	var loaded bool
	if err := main.QueryRow(ctx, `SELECT to_regnamespace($1) IS NOT NULL`, c.schema()).Scan(&loaded); err != nil || loaded {
		return err
	}
	fmt.Fprintf(c.Progress, "Loading %d orders into %s.\n", c.Orders, c.schema())
	if _, err := main.Exec(ctx, c.script("data.sql")); err != nil {
		return err
	}
	_, err := main.Exec(ctx, c.fill(`VACUUM ANALYZE bench.countries, bench.vendors, bench.buyers, bench.products, bench.stock, bench.orders, bench.lines,
		bench.visits, bench.articles, bench.tickets, bench.carts, bench.picks, bench.samples`))
	return err
}

func (c Config) fork(ctx context.Context) (conn *pgx.Conn, discard func() error, err error) {
	lasting := context.WithoutCancel(ctx) // an interrupt must not leave the branch behind
	forks, err := c.Client.Branches(lasting, api.ForkRequest{From: "main", TTLSeconds: leftoverTTL.Seconds()})
	if err != nil {
		return nil, nil, err
	}
	drop := func() error { return c.Client.Discard(lasting, api.DiscardRequest{Branches: []string{forks[0].Name}}) }
	if conn, err = pgx.Connect(ctx, forks[0].DatabaseURL()); err != nil {
		return nil, nil, errors.Join(err, drop())
	}
	return conn, func() error { return errors.Join(conn.Close(lasting), drop()) }, nil
}

// compare takes turns among the places, so that noise falls on all alike. The first round warms them up.
func (c Config) compare(ctx context.Context, g group, statements []string, places ...*pgx.Conn) (medians []float64, err error) {
	times := make([][]float64, len(places))
	var want string
	for round := range 1 + c.Rounds {
		for turn := range places {
			i := (round + turn) % len(places)
			answer, taken, err := try(ctx, places[i].PgConn(), g, statements)
			times[i] = append(times[i], taken.Seconds()*1000)
			switch {
			case err != nil:
				return nil, err
			case round+turn == 0:
				want = answer
			case answer != want:
				return nil, fmt.Errorf("mismatch: main answered %.200s, and a fork %.200s", want, answer)
			}
		}
	}
	for _, taken := range times {
		medians = append(medians, slices.Sorted(slices.Values(taken[1:]))[c.Rounds/2])
	}
	return medians, nil
}

// try times the last statement, in a transaction that it rolls back. A door keeps no answer of REPEATABLE READ,
// so every round is executed. A query that follows a change is run twice, since the first pays for the new schema.
func try(ctx context.Context, conn *pgconn.PgConn, g group, statements []string) (answer string, taken time.Duration, err error) {
	timed := statements[len(statements)-1]
	begin := "BEGIN ISOLATION LEVEL REPEATABLE READ"
	if g.changes {
		begin = "BEGIN"
	}
	steps := slices.Concat([]string{begin, "SELECT 1"}, statements)
	if len(statements) > 1 && strings.HasPrefix(timed, "SELECT") {
		steps = append(steps, timed)
	}
	for _, sql := range steps {
		start := time.Now()
		result := conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
		taken = time.Since(start)
		if result.Err != nil {
			return "", 0, result.Err
		}
		answer = fmt.Sprintf("%s %s", result.CommandTag, result.Rows)
	}
	return answer, taken, conn.Exec(ctx, "ROLLBACK").Close()
}
