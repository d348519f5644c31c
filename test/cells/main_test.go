// Package cells plays seeded histories of merges and reverts against models of rows and definitions.
package cells

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

var (
	seeds    = flag.Uint64("seeds", 40, "how many histories each model plays")
	first    = flag.Uint64("seed", 0, "the first seed")
	compared = flag.Uint64("compared", 12, "how many of those are played again, with reclaim run to its end before each landing")
)

// keepSeconds is how long a merge can be reverted: longer than any run.
const keepSeconds = 3600.0

// history is one that is being played.
type history struct {
	*rand.Rand
	*cluster.Cluster
	t        *testing.T
	seed     uint64
	main     client.Branch
	reclaims bool
	keys     int // how many the table has room for
	made     int
	hasMoved map[string]bool // the tags of the rows whose keys have changed
	story    []string        // all that was done and answered
}

func (h *history) fresh(prefix string) string {
	h.made++
	return fmt.Sprint(prefix, h.made)
}

func (h *history) note(format string, args ...any) {
	h.story = append(h.story, fmt.Sprintf(format, args...))
}

func (h *history) require(holds bool, format string, args ...any) {
	h.t.Helper()
	require.True(h.t, holds, "%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(h.story, "\n"))
}

// run returns the first result of some statements.
func (h *history) run(b client.Branch, sql string) *pgconn.Result {
	h.t.Helper()
	conn, err := pgconn.Connect(h.t.Context(), b.DatabaseURL())
	require.NoError(h.t, err)
	defer conn.Close(h.t.Context())
	results, err := conn.Exec(h.t.Context(), sql).ReadAll()
	h.require(err == nil, "%s fails: %v", sql, err)
	return results[0]
}

// pause lets reclaim take all that it can, where it runs.
func (h *history) pause() {
	if h.reclaims {
		h.AwaitPruning(h.t)
	}
}

var uuid = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4,12}){4}`)

// telling are later seeds that have shown a bug, by model.
var telling = map[string][]uint64{"definitions": {61, 115, 178, 278, 279}, "cells": {5290}, "rounds": {5080}, "crowded": {5171, 5206}}

func seedsOf(model string) (all []uint64) {
	for seed := range *seeds {
		all = append(all, *first+seed)
	}
	return slices.Compact(slices.Sorted(slices.Values(append(all, telling[model]...))))
}

func TestHistories(t *testing.T) {
	for name, model := range map[string]func(*history){"cells": playCells, "crowded": playCrowded, "rounds": playRounds, "definitions": playDefinitions} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			start := func(interval string) *cluster.Cluster {
				return cluster.Start(t, cluster.Options{Nodes: 1, Faults: true, Env: []string{"TINE_WAIT_reclaim=" + interval}, Flags: []string{"--postgres-set", "fsync=off"}})
			}
			stopped, eager := start("1h"), start("50ms")
			for _, seed := range seedsOf(name) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					play := func(c *cluster.Cluster) string {
						h := &history{Rand: rand.New(rand.NewPCG(seed, 0)), Cluster: c, t: t, seed: seed, main: c.Branch(t, "main"), reclaims: c == eager, keys: 7, hasMoved: map[string]bool{}}
						h.run(h.main, `DROP TABLE IF EXISTS t`)
						model(h)
						return uuid.ReplaceAllString(strings.Join(h.story, "\n"), "random")
					}
					if story := play(stopped); seed >= *first && seed < *first+*compared {
						require.Equal(t, story, play(eager), "reclaim has changed an answer")
					}
				})
			}
		})
	}
}
