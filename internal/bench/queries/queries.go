// Package queries times scans, joins and aggregates in forks beside main, and compares their answers.
package queries

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

//go:embed *.sql
var scripts embed.FS

// Config describes a run.
type Config struct {
	Client   *client.Client
	Seed     int
	Orders   int // there are about six times as many rows in all
	Rounds   int
	Progress io.Writer
}

// A Timing has one query's median times, in milliseconds.
type Timing struct {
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
	fresh, discardFresh, err := c.fork(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, discardFresh()) }()
	for _, entry := range strings.Split("\n"+c.script("queries.sql"), "\n-- ")[1:] {
		name, sql, _ := strings.Cut(entry, "\n")
		fmt.Fprintf(c.Progress, "Timing %s.\n", name)
		medians, err := c.compare(ctx, sql, main, fresh, written)
		if err != nil {
			return timings, fmt.Errorf("%s: %w", name, err)
		}
		timings = append(timings, Timing{name, medians[0], medians[1], medians[2]})
	}
	return timings, nil
}

func (c Config) schema() string { return fmt.Sprintf("bench_%d_queries_%d", c.Seed, c.Orders) }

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
	_, err := main.Exec(ctx, c.fill("VACUUM ANALYZE bench.countries, bench.vendors, bench.buyers, bench.products, bench.stock, bench.orders, bench.lines, bench.visits"))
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
func (c Config) compare(ctx context.Context, sql string, places ...*pgx.Conn) (medians []float64, err error) {
	times := make([][]float64, len(places))
	var want [][][]byte
	for round := range 1 + c.Rounds {
		for turn := range places {
			i, start := (round+turn)%len(places), time.Now()
			answer := places[i].PgConn().ExecParams(ctx, sql, nil, nil, nil, nil).Read()
			times[i] = append(times[i], time.Since(start).Seconds()*1000)
			switch {
			case answer.Err != nil:
				return nil, answer.Err
			case round+turn == 0:
				want = answer.Rows
			case !reflect.DeepEqual(want, answer.Rows):
				return nil, fmt.Errorf("mismatch: main answered %.200s, and a fork %.200s", fmt.Sprintf("%s", want), fmt.Sprintf("%s", answer.Rows))
			}
		}
	}
	for _, taken := range times {
		medians = append(medians, slices.Sorted(slices.Values(taken[1:]))[c.Rounds/2])
	}
	return medians, nil
}
