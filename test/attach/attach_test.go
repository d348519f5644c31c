package attach_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
	"github.com/tinedb/tine/test/cluster"
)

func TestAttachWorkDetach(t *testing.T) {
	s := newSite(t)
	s.populate()
	files, objects, schema := s.files(s.tree), s.objects(s.s3, s.bucket.Bucket), s.dump("--schema-only")

	dryRun := s.run(s.bin, "attach", "--config", s.config, "--dry-run")
	require.Contains(t, dryRun, "tine_truncate on public.pgbench_accounts")
	require.Contains(t, dryRun, fmt.Sprintf("files: would index %d paths", len(files)-1))
	require.Contains(t, dryRun, fmt.Sprintf("objects: would index %d paths", len(objects)))
	require.Equal(t, schema, s.dump("--schema-only"))
	require.NoDirExists(t, filepath.Join(s.tree, ".tine"))

	s.attachUnderLoad(len(files)-1, len(objects))
	rows := s.dump("--data-only", "--table=public.*")
	node := s.startNode()
	s.run(s.bin, "snapshot", "attached")
	require.Equal(t, objects, s.objects(cluster.S3(s.branch("main")), s.bucket.Bucket))

	require.Contains(t, s.run("python3", "../../python/examples/training_step.py"), "landed")
	s.await("the merged file", func() bool {
		text, _ := os.ReadFile(filepath.Join(s.tree, "task/discount.txt"))
		return string(text) == "150\n"
	})
	node = s.replaceOriginalsThroughACrash(node)
	s.requireAsAttached(files, objects)
	s.changeBehindItsBack()
	s.detachThroughACrash(node)

	// The merged work is there, and all else is as it was.
	require.Equal(t, "2700", s.sql("SELECT sum(cents) FROM example_prices"))
	s.sql("DROP TABLE example_prices")
	require.Equal(t, schema, s.dump("--schema-only"))
	require.Equal(t, rows, s.dump("--data-only", "--table=public.*"))
	requireChanges(t, files, s.files(s.tree), map[string]string{
		"task": "drwx", "task/discount.txt": "150\n", "README": "rewritten", "large": "", "moved": strings.Repeat("large ", 100), "notes": "edited in place",
	})
	requireChanges(t, objects, s.objects(s.s3, s.bucket.Bucket), map[string]string{
		"example/discount.txt": "150\n", "data/0": "text/x-testmap[owner:team]rewritten", "data/1": "replaced outside",
	})
}

// requireChanges checks that only the listed names differ, and that each holds its text, or has gone.
func requireChanges(t testing.TB, before, after, changes map[string]string) {
	t.Helper()
	before = maps.Clone(before)
	for name, text := range changes {
		require.Equal(t, text == "", after[name] == "", name)
		require.True(t, strings.Contains(after[name], text), "%s holds %.100q", name, after[name])
		delete(before, name)
		delete(after, name)
	}
	require.Equal(t, slices.Sorted(maps.Keys(before)), slices.Sorted(maps.Keys(after)))
	require.True(t, maps.Equal(before, after))
}

func (s *site) populate() {
	s.run("pgbench", "--initialize", "--quiet", "--foreign-keys", s.database)
	for i := range 1000 {
		s.writeFile(fmt.Sprintf("src/%d/%d.go", i/200, i), fmt.Sprint("package ", i))
	}
	for name, text := range map[string]string{"README": "original", "notes": "notes", "odd \xff\n": "", "large": strings.Repeat("large ", 2<<20)} {
		s.writeFile(name, text)
	}
	require.NoError(s, os.Symlink("README", filepath.Join(s.tree, "link")))
	require.NoError(s, syscall.Mkfifo(filepath.Join(s.tree, "pipe"), 0o600))
	for _, key := range []string{"data/0", "data/1", "data/a+b %20 é", "-first"} {
		s.put(s.s3, key, "original "+key)
	}
}

func (s *site) attachUnderLoad(paths, objects int) {
	cmd := s.command("pgbench", "--client=2", "--rate=100", "--time=600", s.database)
	load, err := child.Start(cmd, syscall.SIGKILL)
	require.NoError(s, err)
	transactions := func() string { return s.sql("SELECT count(*) FROM pgbench_history") }
	s.await("pgbench", func() bool { return transactions() != "0" })

	s.killAt("attach.listed")
	require.Equal(s, -1, cluster.Run(s, s.command(s.bin, "attach", "--config", s.config)).Status)
	require.Contains(s, s.run(s.bin, "attach", "--config", s.config), fmt.Sprintf("%d paths and %d objects", paths, objects))

	before := transactions()
	s.await("pgbench to go on", func() bool { return transactions() != before })
	require.Equal(s, "2", s.sql("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'"), "a client of pgbench failed")
	load.Stop(syscall.SIGKILL, patience)
	s.await("pgbench to leave", func() bool {
		return s.sql("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'") == "0"
	})
}

func (s *site) tineFiles(name string) *client.Files {
	b := s.branch(name)
	return client.OpenFiles(b.Doors, b.Credentials)
}

func (s *site) writtenBack() bool {
	plain := s.status().Plain
	return len(plain) == 2 && plain[0].Pending+plain[1].Pending == 0
}

// The node dies after it has replaced a real path, and before it has recorded that.
func (s *site) replaceOriginalsThroughACrash(node *child.Process) *child.Process {
	s.await("write-back", s.writtenBack)
	written, release := s.stallAt("attach.written") // to die there could be to die before the write's reply
	require.NoError(s, s.tineFiles("main").WriteFile(s.Context(), "README", []byte("rewritten"), 0o644))
	s.await("the step", written)
	s.await("the real path", func() bool { // a step does not wait for a slow write
		text, _ := os.ReadFile(filepath.Join(s.tree, "README"))
		return string(text) == "rewritten"
	})
	node.Stop(syscall.SIGKILL, patience)
	release()
	require.Contains(s, s.files(s.tree)["README"], "rewritten")
	node = s.startNode()

	require.NoError(s, s.tineFiles("main").Rename(s.Context(), "large", "moved"))
	s.put(cluster.S3(s.branch("main")), "data/0", "rewritten")
	s.await("write-back", s.writtenBack)
	for _, plain := range s.status().Plain {
		require.Empty(s, plain.Paths)
	}
	return node
}

// The first snapshot still exports as the stores were.
func (s *site) requireAsAttached(files, objects map[string]string) {
	require.Contains(s, s.refused("export", "attached", s.TempDir(), "--objects", "s3://"+s.bucket.Bucket+"?endpoint="+s.bucket.Endpoint), "not empty")
	_, err := s.s3.CreateBucket(s.Context(), &s3.CreateBucketInput{Bucket: new("exported")})
	require.NoError(s, err)
	out := s.TempDir()
	s.run(s.bin, "export", "attached", out, "--objects", "s3://exported?endpoint="+s.bucket.Endpoint)
	require.Equal(s, objects, s.objects(s.s3, "exported"))
	requireChanges(s, files, s.files(out+"/files"), map[string]string{"pipe": ""})
}

func (s *site) changeBehindItsBack() {
	s.writeFile("notes", "edited in place")
	s.put(s.s3, "data/1", "replaced outside")
	_, err := s.tineFiles("main").ReadFile(s.Context(), "notes")
	require.ErrorContains(s, err, "changed outside Tine")
	s.put(cluster.S3(s.branch("main")), "data/1", "replaced inside")
	s.await("the status", func() bool {
		status := s.run(s.bin, "status")
		return strings.Contains(status, "notes") && strings.Contains(status, "main's change is not written back")
	})
	require.Contains(s, s.refused("detach"), `"data/1" would be lost`)

	require.Regexp(s, `(?s)Adopted 1 path and 1 object.*snapshot`, s.run(s.bin, "rescan"))
	text, err := s.tineFiles("main").ReadFile(s.Context(), "notes")
	require.NoError(s, err)
	require.Equal(s, "edited in place", string(text))
}

func (s *site) detachThroughACrash(node *child.Process) {
	s.run(s.bin, "fork", "unmerged")
	require.NoError(s, s.tineFiles("unmerged").WriteFile(s.Context(), "draft", []byte("draft"), 0o644))
	require.Contains(s, s.refused("detach"), "would be lost in unmerged;")
	s.run(s.bin, "fork", "after-the-refusal")

	s.killAt("attach.detached")
	detached := make(chan error, 1)
	go func() {
		_, err := s.client.Detach(s.Context(), api.DetachRequest{Discard: true})
		detached <- err
	}()
	<-node.Done()
	node = s.startNode()
	require.NoError(s, <-detached)
	require.Contains(s, s.refused("fork"), "detached")

	node.Stop(syscall.SIGTERM, patience)
	s.startNode() // and it must not put anything back
	require.Equal(s, api.Detached, s.status().Attachment)
}

func TestPrerequisitesAreExplained(t *testing.T) {
	bin, err := cluster.Build(true)
	require.NoError(t, err)
	s := &site{TB: t, bin: bin, database: postgrestest.Start(t)}
	s.run("psql", s.database, "-c", "CREATE SCHEMA tine_mine")
	dir := t.TempDir()
	refusal := s.refused("attach", "--name=one", "--dir="+dir+"/node", "--database="+s.database, "--files="+dir+"/missing", "--objects=ftp://bucket")
	for _, advice := range []string{"are reserved: rename them", "files: the file store must be an existing directory", "objects: a store is"} {
		require.Contains(t, refusal, advice)
	}
	require.Equal(t, "1", s.sql("SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tine%'"))
	require.NoDirExists(t, dir+"/node")
}
