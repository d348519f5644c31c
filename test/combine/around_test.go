package combine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// Main goes on to write what lies around each merge's files, and reclaim takes all that it can, before the merge is reverted.
func TestARevertFindsWhatLayAroundItsFiles(t *testing.T) {
	const repository = `git init -qb main; seq 9 >code; seq 9 >other; save first`
	const database = `python3 -c 'import os, sqlite3, sys; sqlite3.connect("db").executescript(sys.argv[1]); os._exit(0)' `
	cases := map[string]struct {
		setup, work, later string
		conflicts          int // for each of which it takes ours
		look, want         string
	}{
		"removed directories": {
			`mkdir -p a/b; chmod 710 a; chmod 750 a/b; echo old >a/b/f`, `echo new >a/b/f`, `rm -r a`, 2,
			`stat -c %a a a/b; cat a/b/f`, "710\n750\nold\n",
		},
		"packed refs": {
			repository, `put 1 merged; save second`, `git gc -q; git tag later; git gc -q`, 0,
			`git fsck --no-dangling 2>&1; git log --format=%s main; git status --short; git tag`, "first\nlater\n",
		},
		"a later input": {
			repository + `; echo built >.gitignore; save ignore; touch -d 2001-01-01 built`, `echo new >built`, `put 1 a other; put 1 b other; touch -d 2002-01-01 other`, 0,
			`[ other -nt built ] && wc -c <built`, "0\n",
		},
		"a database's log": {
			database + `'PRAGMA journal_mode = wal; CREATE TABLE u (v); PRAGMA wal_checkpoint(TRUNCATE); CREATE TABLE t (v); INSERT INTO t VALUES (1)'; rm db-shm`,
			`printf x | dd of=db bs=1 seek=5000 conv=notrunc status=none`, // in a page that the log lacks: a mere checkpoint would be no change
			database + `'INSERT INTO t VALUES (2); PRAGMA wal_checkpoint(TRUNCATE); INSERT INTO t VALUES (3)'; rm db-shm`, 1,
			`python3 -c 'import sqlite3; print(sqlite3.connect("db").execute("SELECT * FROM t").fetchall())'`, "[(1,)]\n",
		},
	}
	desks, ids := map[string]*desk{}, map[string]uint64{}
	for name, c := range cases {
		main := onMain(t)
		main.sh(c.setup)
		fork := main.fork()
		fork.sh(c.work)
		desks[name], ids[name] = main, fork.merge(api.MergeRequest{KeepSeconds: new(600.0)}).ID
		require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{fork.Name}}))
		main.sh(c.later)
	}
	shared.AwaitReclaim(t)
	shared.AwaitPruning(t)
	for name, c := range cases {
		request := api.RevertRequest{Merge: ids[name]}
		for len(request.Choices) <= c.conflicts {
			reply, err := shared.Client.Revert(t.Context(), request)
			require.NoError(t, err, name)
			if reply.Landed {
				break
			}
			request.Choices = append(request.Choices, api.Choice{Conflict: reply.Conflicts[0].ID, Take: branch.Ours})
		}
		require.Len(t, request.Choices, c.conflicts, name)
		require.Equal(t, c.want, desks[name].sh(c.look), name)
	}
}
