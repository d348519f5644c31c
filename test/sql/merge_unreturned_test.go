package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
)

// A fork has a row without a key that main has received and does not hold. It goes unasked only if main really took it.
func TestARefreshRemovesOnlyTheKeylessRowsThatMainTook(t *testing.T) {
	for _, c := range []struct {
		name string
		took bool
		play func(t *testing.T, main, fork, other client.Branch)
	}{
		{"main removes it", true, func(t *testing.T, main, fork, _ client.Branch) {
			landsIn(t, fork, main)
			change(t, main, `DELETE FROM t`)
		}},
		{"a sibling removes it on the way", true, func(t *testing.T, main, fork, other client.Branch) {
			landsIn(t, fork, other)
			change(t, other, `DELETE FROM t`)
			landsIn(t, other, main)
		}},
		{"main leaves it out", false, func(t *testing.T, main, fork, _ client.Branch) { landsWith(t, fork, main, excluding("t")) }},
		{"a sibling leaves it out on the way", false, func(t *testing.T, main, fork, other client.Branch) {
			landsWith(t, fork, other, excluding("t"))
			landsIn(t, other, main)
		}},
		{"main's trigger keeps it out", false, func(t *testing.T, main, fork, _ client.Branch) {
			change(t, main, `CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
				CREATE TRIGGER skip BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION skip(); ALTER TABLE t ENABLE REPLICA TRIGGER skip`)
			landsIn(t, fork, main)
		}},
		{"main takes theirs", false, func(t *testing.T, main, fork, _ client.Branch) {
			change(t, main, `INSERT INTO t VALUES (1, 'mains')`)
			require.True(t, settle(t, fork, main, "theirs").Landed)
			change(t, main, `DELETE FROM t`)
			landsIn(t, fork, main)
		}},
		{"a sibling takes theirs on the way", false, func(t *testing.T, main, fork, other client.Branch) {
			change(t, other, `INSERT INTO t VALUES (1, 'siblings')`)
			require.True(t, settle(t, fork, other, "theirs").Landed)
			change(t, other, `DELETE FROM t`)
			landsIn(t, other, main)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			prepare(t, `CREATE TABLE t (n int UNIQUE, v text)`)
			main, fork, other := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
			change(t, fork, `INSERT INTO t VALUES (1, 'forks')`)
			c.play(t, main, fork, other)
			want := map[bool]string{false: "(1,forks)"}[c.took]
			if c.took || strings.Contains(c.name, "leaves it out") {
				landsIn(t, main, fork)
			} else {
				require.True(t, settle(t, main, fork, "theirs").Landed)
			}
			requireRows(t, fork, `TABLE t`, want)
		})
	}
}

// Both sides inherit the author's changes, which main has taken too. They come back as main's, by way of a refreshed fork.
func TestKeylessRowsThatBothSidesInheritComeBackOnce(t *testing.T) {
	prepare(t, `CREATE TABLE t (v text); INSERT INTO t VALUES ('twice'), ('twice')`)
	main, author, release := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, author, `DELETE FROM t; INSERT INTO t VALUES ('twice'), ('added')`)
	landsIn(t, author, release)
	landsIn(t, release, main)
	refreshed, sibling := shared.Fork(t, release.Name), shared.Fork(t, release.Name)
	landsIn(t, main, refreshed)
	for _, target := range []client.Branch{release, sibling, main} {
		landsIn(t, refreshed, target)
		requireRows(t, target, `TABLE t`, "(added) (twice)")
	}
}
