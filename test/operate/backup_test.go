package operate_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// saveStores copies the stores in $1 to $2, as their own backup tools would. A copy
// that still matches afterwards stands in for a snapshot.
const saveStores = `set -e; mkdir -p "$2/database"
until rm -rf "$2/files" "$2/objects" && cp -a "$1/files" "$1/objects" "$2" && diff -r "$1/files" "$2/files" && diff -r "$1/objects" "$2/objects"; do :; done
"$(dirname "$(readlink -f "$(command -v initdb)")")/pg_basebackup" --dbname "$3" --pgdata "$2/database/data" --checkpoint=fast --no-sync
chown -R --reference "$1/database" "$2/database"`

func (s *site) saveStores(to string) []string {
	return []string{"sh", "-c", saveStores, "-", s.path("stores"), s.path(to), s.database.URL()}
}

func (s *site) restoreStores(from string) {
	s.server.Crash()
	require.NoError(s.t, os.RemoveAll(s.path("stores")))
	require.NoError(s.t, exec.Command("cp", "-a", s.path(from), s.path("stores")).Run())
	s.startDatabase()
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	s, ctx := startSite(t), t.Context()
	l := startLoad(t, s.Client)
	l.progress("the start")
	s.tine(append([]string{"backup", s.path("early.backup"), "--"}, s.saveStores("early")...)...)
	s.tine("fork", "prepared")
	require.NoError(t, write(ctx, s.branch("prepared"), "task", "prepared"))
	s.tine("fork", "child", "--from", "prepared")
	require.NoError(t, write(ctx, s.branch("child"), "task", "saved"))
	child, saved := s.branch("child"), l.merged.Load()

	file := s.path("tine.backup")
	s.refuses("no backup was saved", "backup", file, "--", "false")
	require.NoFileExists(t, file)
	s.tine(append([]string{"backup", file, "--"}, s.saveStores("saved")...)...)
	s.refuses("exists", "backup", file, "--", "true")
	require.NoError(t, write(ctx, child, "task", "too late"))
	s.tine("discard", "prepared")
	l.progress("a backup")
	l.stop()
	s.refuses("stop every node", "abandon", "--config", s.configFile(0), "--discard-branches")

	for _, store := range []string{"files", "objects"} {
		require.NoError(t, os.MkdirAll(s.path("live-"+store), 0o755))
		require.NoError(t, os.Rename(s.path("stores", store, ".tine"), s.path("live-"+store, ".tine")))
	}

	// The database alone goes back in time: nothing may be read from it.
	s.restoreStores("saved")
	await(t, "status to say why", func() bool { return strings.Contains(s.tine("status"), "has been restored") })
	briefly, cancel := context.WithTimeout(ctx, 2*time.Second) // the door waits for a database that it can use
	defer cancel()
	_, err := read(briefly, child, "task")
	require.Error(t, err)

	s.destroy(0, 1, 2)
	restore := []string{"node", "--config", s.configFile(0), "--restore", file}
	whole, err := os.ReadFile(file)
	require.NoError(t, err)
	cut := filepath.Join(t.TempDir(), "cut")
	require.NoError(t, os.WriteFile(cut, whole[:len(whole)-4], 0o600))
	s.refuses("not a whole backup", append(restore, "--restore", cut)...)
	s.refuses("number of shards", append(restore, "--shards", "4", "--dir", t.TempDir())...)
	s.restoreStores("early")
	s.refuses("the database is older", restore...)
	for _, store := range []string{"files", "objects"} {
		s.restoreStores("saved")
		require.NoError(t, os.RemoveAll(s.path("stores", store)))
		require.NoError(t, os.Rename(s.path("live-"+store), s.path("stores", store)))
		s.refuses("the store of "+store+" is newer than the backup", restore...)
	}

	s.restoreStores("saved")
	owner := s.path("stores", "files", ".tine", "owner") // which an earlier release's stores lack, as they do the next
	require.NoError(t, os.Remove(owner))
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(owner), "thawed")))
	s.refuses("may be the live one", restore...)

	s.restoreStores("saved")
	s.startFounders("--restore", file)
	requireNote(t, child, "task", "saved")
	requireNote(t, s.branch("prepared"), "task", "prepared")
	l.merged.Store(saved)
	l.finish()
	merge, err := s.Merge(ctx, api.MergeRequest{Branch: "child", Into: "main"})
	require.NoError(t, err)
	require.True(t, merge.Landed)
	requireNote(t, s.branch("main"), "task", "saved")

	await(t, "write-back", func() bool {
		status, err := s.Status(ctx)
		return err == nil && len(status.Plain) == 2 && status.Plain[0].Pending+status.Plain[1].Pending == 0
	})

	// Tine's state alone is lost: only starting over works.
	s.destroy(0, 1, 2)
	s.refuses("the database is newer", restore...)
	alone := []string{"--dir", t.TempDir(), "--peers", name(0) + "=" + s.addresses[0].Peer}
	s.refuses("another Tine cluster", append([]string{"node", "--config", s.configFile(0)}, alone...)...)
	s.refuses("--discard-branches", "abandon", "--config", s.configFile(0))
	s.tine("abandon", "--config", s.configFile(0), "--discard-branches")
	for _, store := range []string{"files", "objects"} {
		require.NoError(t, os.RemoveAll(s.path("stores", store, ".tine")))
	}
	s.startFounders()
	s.tine("fork", "afresh")
	requireNote(t, s.branch("afresh"), "task", "saved")
}
