package sql

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// TestScripts runs each script of testdata/scripts on plain PostgreSQL and on a
// fork, merges the fork, and compares the results too.
//
// What precedes the line "-- fork" sets main up, and may start with "-- since 18". A statement's comment may say:
//
//	@b        run it on a second connection to the same branch
//	@waits    it waits for a lock; compare it once that connection is next needed
//	@context  compare the context of its error too
//	@message  compare its message too
//	@detail   and its detail, table and column
//	@refused  Tine refuses it with 0A000, and PostgreSQL never sees it
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/scripts/*.sql")
	require.NoError(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		setup, body, ok := strings.Cut(string(text), "-- fork\n")
		require.True(t, ok, path)
		t.Run(strings.TrimSuffix(filepath.Base(path), ".sql"), func(t *testing.T) {
			recent := strings.HasPrefix(setup, "-- since 18\n")
			whole[t.Name()] = recent // the older server cannot take its half
			if recent && connect(t, shared.Plan.DatabaseURL()).column("SHOW server_version_num")[0] < "180000" {
				t.Skip("the server is older than the script's syntax")
			}
			inBothShapes(t, setup, func(r *run) {
				for _, statement := range sqltext.Split(nil, body, false) {
					if !r.step(statement) {
						return
					}
				}
			})
		})
	}
}

// A run plays statements on both sides.
type run struct {
	t           *testing.T
	plainURL    string
	branch      client.Branch
	deep        bool
	steps       int
	plain, tine [2]*session
	pending     [2]func() // compares a statement that was left waiting
	stateful    bool      // the sessions hold state, so they cannot move to a new fork
}

// inBothShapes plays the same statements in two ways.
//
// Shallow: one fork, simple protocol, merged into main. Deep: main is spoiled
// after the first fork, every few statements run in a further fork whose parent
// is then spoiled too, and the last is merged into the first; extended protocol.
// In both, a sibling spoils its own copy of every row.
func inBothShapes(t *testing.T, setup string, play func(*run)) {
	for _, shape := range []string{"shallow", "deep"} {
		t.Run(shape, func(t *testing.T) {
			r := &run{t: t, plainURL: prepare(t, setup), deep: shape == "deep"}
			target := shared.Branch(t, "main")
			sibling := shared.Fork(t, "main")
			if r.deep {
				target = shared.Fork(t, "main")
				r.spoil(shared.Plan.DatabaseURL())
			}
			r.spoil(sibling.DatabaseURL())
			r.branch = shared.Fork(t, target.Name)
			play(r)
			for i := range r.pending {
				r.collect(i)
			}
			r.hangUp(&r.plain, &r.tine)
			if t.Failed() {
				return
			}
			agreeOnEverything(t, r.plainURL, r.branch.DatabaseURL())

			reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: r.branch.Name, Into: target.Name})
			require.NoError(t, err)
			for _, conflict := range reply.Conflicts { // main must have an enum label before merged rows can use it
				_, statement, isLabel := strings.Cut(conflict.Detail, "merge again: ")
				require.True(t, isLabel, "%s", conflict)
				change(t, shared.Branch(t, "main"), statement)
			}
			if len(reply.Conflicts) > 0 {
				reply, err = shared.Client.Merge(t.Context(), api.MergeRequest{Branch: r.branch.Name, Into: target.Name})
				require.NoError(t, err)
			}
			require.Empty(t, reply.Conflicts)
			t.Run("merged", func(t *testing.T) { agreeOnEverything(t, r.plainURL, target.DatabaseURL()) })
		})
	}
}

// spoil changes or deletes whatever rows it can, without drawing from a sequence.
func (r *run) spoil(url string) {
	plain, victim := connect(r.t, r.plainURL), connect(r.t, url)
	defer plain.close()
	defer victim.close()
	for _, sql := range plain.column(`
		SELECT format(pattern, attrelid::regclass, attname, CASE typcategory WHEN 'N' THEN '0' ELSE 'spoiled' END)
		FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid,
			(VALUES (1, 'UPDATE %s SET %I = %L'), (2, 'DELETE FROM %s t WHERE hashtext(t.%I::text) %% 3 = 0')) steps (step, pattern)
		WHERE c.oid >= 16384 AND relkind = 'r' AND relpersistence = 'p' AND attnum > 0 AND typcategory IN ('N', 'S')
			AND (step = 1) = (attnum > 1) AND NOT attisdropped
		ORDER BY step, c.oid DESC, attnum`) {
		require.NotContains(r.t, victim.outcome(sql), "broken", sql)
	}
}

func (r *run) hangUp(sides ...*[2]*session) {
	for _, sessions := range sides {
		for i, s := range sessions {
			if s != nil {
				s.close()
			}
			sessions[i] = nil
		}
	}
}

// descend moves to a new fork of the branch, if no session would notice.
func (r *run) descend() {
	for i, s := range r.tine {
		if r.stateful || r.pending[i] != nil || s != nil && s.TxStatus() != 'I' {
			return
		}
	}
	r.hangUp(&r.tine)
	parent := r.branch
	r.branch = shared.Fork(r.t, parent.Name).Via(r.steps)
	if r.steps%4 == 0 {
		r.spoil(parent.DatabaseURL())
	}
}

func (r *run) step(statement sqltext.Statement) bool {
	r.t.Helper()
	r.steps++
	if r.deep && r.steps%5 == 0 {
		r.descend()
	}
	r.stateful = r.stateful || statement.Kind == sqltext.Listen || statement.Has(sqltext.SetsSession|sqltext.ReadsDrawn) && !strings.Contains(statement.Text, "DO $")
	sql, i := statement.Text, 0
	if strings.Contains(sql, "@b") {
		i = 1
	}
	r.collect(i)
	if r.plain[i] == nil {
		r.plain[i] = connect(r.t, r.plainURL)
	}
	if r.tine[i] == nil {
		r.tine[i] = connect(r.t, r.branch.Via(i).DatabaseURL())
	}
	plain, tine := r.plain[i], r.tine[i]
	plain.extended, tine.extended = r.deep, r.deep

	switch {
	case strings.Contains(sql, "@refused"):
		return same(r.t, tine, sql, "error 0A000 [I]", tine.outcome(sql))
	case strings.Contains(sql, "@waits"):
		want, got := r.start(plain, sql), r.start(tine, sql)
		r.pending[i] = func() { same(r.t, tine, sql, <-want, <-got) }
		return true
	default:
		return agree(r.t, plain, tine, sql)
	}
}

// start returns once the statement waits for a lock.
func (r *run) start(s *session, sql string) <-chan string {
	var observers []*session
	for _, server := range shared.Plan.Databases() {
		observer := connect(r.t, server.URL())
		defer observer.close()
		observers = append(observers, observer)
	}
	waiting := func() (pids []string) {
		for _, observer := range observers {
			pids = append(pids, observer.column(`SELECT pid FROM pg_stat_activity
				WHERE wait_event_type = 'Lock' AND wait_event <> 'extend' AND backend_type = 'client backend' AND application_name !~ '^tine( |$)'`)...)
		}
		return pids
	}
	before := waiting()
	outcome := make(chan string, 1)
	go func() { outcome <- s.outcome(sql) }()
	for len(without(waiting(), before)) == 0 { // an earlier waiter may leave meanwhile
		if len(outcome) > 0 {
			r.t.Errorf("did not wait: %s", sql)
			break
		}
		time.Sleep(2 * time.Millisecond)
	}
	return outcome
}

func (r *run) collect(i int) {
	if compare := r.pending[i]; compare != nil {
		r.pending[i] = nil
		compare()
	}
}
