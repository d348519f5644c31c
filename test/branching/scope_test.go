package branching_test

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/test/cluster"
)

// newTask returns a fork that has a task beside its graders, whose name starts like the task's, and the scope that hides them.
func newTask(t *testing.T) (*site, api.Scope) {
	s, ctx := newSite(t).forkWith(), t.Context()
	for dir, file := range map[string][2]string{"task": {"code", "todo"}, "task-graders": {"answer", "secret"}} {
		require.NoError(t, s.files.Mkdir(ctx, s.path(dir), 0o750))
		s.put(place{branch.Files, dir + "/" + file[0]}, file[1])
		s.put(place{branch.Objects, dir + "/" + file[0]}, file[1])
	}
	s.put(place{branch.Files, "task-graders/library"}, "shared")
	require.NoError(t, s.files.Link(ctx, s.path("task-graders/library"), s.path("task/library")))
	return s, api.Scope{Path: s.path("task"), Prefix: s.path("task/")}
}

func (s *site) limit(scope api.Scope) *site {
	b, err := s.Limit(scope)
	require.NoError(s.t, err)
	return open(s.t, s.area, b)
}

func (s *site) file(path string) string {
	s.t.Helper()
	data, err := s.files.ReadFile(s.t.Context(), path)
	require.NoError(s.t, err)
	return string(data)
}

func namesIn(t *testing.T, dir string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestCredentialsForAPathNameNothingElse(t *testing.T) {
	whole, scope := newTask(t)
	ctx, part := t.Context(), whole.limit(scope)
	require.Equal(t, "todo", part.file("code"))
	require.NoError(t, part.files.Symlink(ctx, "../task-graders", "way"))
	session := filewire.Open(part.Doors.File, false, part.Credentials.User, part.Credentials.Secret)
	for _, hidden := range []string{"../task-graders/answer", "-graders/answer", "way/answer", whole.path("task-graders/answer"), "/" + whole.path("task-graders/answer")} {
		reply, err := filewire.Call(ctx, session, filewire.StatCall, filewire.StatRequest{Path: hidden})
		require.True(t, err != nil || reply.File == nil, hidden)
		for _, verb := range []filewire.Verb{filewire.Link, filewire.Rename, filewire.Exchange} {
			for _, op := range []filewire.Op{{Verb: verb, Path: hidden, To: "mine"}, {Verb: verb, Path: "code", To: hidden}} {
				_, err := session.Apply(ctx, filewire.ApplyRequest{Ops: []filewire.Op{op}})
				require.Error(t, err, "%+v", op)
			}
		}
	}
	require.ErrorContains(t, part.files.Remove(ctx, "."), "the root cannot be removed")
	_, err := part.files.Release(ctx)
	require.ErrorContains(t, err, "--path")

	library, err := filewire.Call(ctx, session, filewire.StatCall, filewire.StatRequest{Path: "library"})
	require.NoError(t, err)
	require.Empty(t, library.File.Links)
	require.NoError(t, part.files.WriteFile(ctx, "library", []byte("edited"), 0o644))
	require.Equal(t, "edited", whole.file(whole.path("task/library")))
	require.Equal(t, "shared", whole.file(whole.path("task-graders/library")))

	track := filewire.TrackRequest{Locate: true, Files: []filewire.Tracked{{Path: "library", File: library.File}}}
	found, err := filewire.Call(ctx, session, filewire.TrackCall, track)
	require.NoError(t, err)
	require.Equal(t, "library", (*found)[0].Path)
	require.NoError(t, whole.files.Rename(ctx, whole.path("task/library"), whole.path("task-graders/taken")))
	track.Files = *found
	found, err = filewire.Call(ctx, session, filewire.TrackCall, track)
	require.NoError(t, err)
	require.Zero(t, (*found)[0], "an open file is not followed out of the path")

	for _, mixed := range []api.Credentials{{User: whole.Credentials.User, Secret: part.Credentials.Secret}, {User: part.Credentials.User, Secret: whole.Credentials.Secret}} {
		denied[fs.FileInfo](t)(client.OpenFiles(part.Doors, mixed).Stat(ctx, "."))
	}
	for _, path := range []string{"missing/dir", "code", "way"} {
		nowhere := part.limit(api.Scope{Path: path})
		require.ErrorContains(t, nowhere.files.MkdirAll(ctx, "made", 0o755), "--path")
		_, err := nowhere.files.ReadFile(ctx, ".")
		require.ErrorContains(t, err, "--path")
	}
}

func TestCredentialsForAPrefixReachNoOtherKey(t *testing.T) {
	whole, scope := newTask(t)
	ctx, part, bucket := t.Context(), whole.limit(scope), &whole.Doors.Bucket
	own, hidden := new(whole.path("task/copy")), new(whole.path("task-graders/answer"))
	refused := func(_ any, err error) {
		t.Helper()
		require.ErrorContains(t, err, "--prefix")
	}
	_, err := whole.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: hidden})
	require.NoError(t, err)
	upload, err := part.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: own})
	require.NoError(t, err)
	var archive bytes.Buffer
	members := tar.NewWriter(&archive)
	require.NoError(t, members.WriteHeader(&tar.Header{Name: *hidden}))
	require.NoError(t, members.Close())

	refused(part.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: hidden}))
	refused(part.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: hidden}))
	refused(part.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: hidden}))
	refused(part.s3.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: hidden}}}}))
	refused(part.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: own, CopySource: new(*bucket + "/" + *hidden)}))
	refused(part.s3.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: bucket, Key: own, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new(*bucket + "/" + *hidden)}))
	refused(part.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: own, Metadata: map[string]string{"tine-unpack": "tar"}, Body: bytes.NewReader(archive.Bytes())}))

	uploads, err := part.s3.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	folders, err := part.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: new(whole.path("")), Delimiter: new("/")})
	require.NoError(t, err)
	require.Equal(t, []types.CommonPrefix{{Prefix: &scope.Prefix}}, folders.CommonPrefixes)

	shared.Tine(t, "reset", whole.Name, "--to", shared.Snapshot(t, whole.Name).Name)
	part.put(place{branch.Objects, "task/new"}, "mine")
	seen := contents{}
	require.NoError(t, part.readObjects(ctx, seen))
	require.Equal(t, contents{{branch.Objects, "task/code"}: "todo", {branch.Objects, "task/new"}: "mine"}, seen)
}

func TestReadOnlyCredentialsFollowABranchAndWriteNothing(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	main.exec("CREATE SEQUENCE %s_numbers")
	writer := main.fork()
	writer.exec("CREATE FUNCTION %[1]s_empty() RETURNS void LANGUAGE plpgsql AS 'BEGIN DELETE FROM %[1]s; END'")
	reader, dir := writer.limit(api.Scope{ReadOnly: true}), writer.mountWith("--read-only", "--local")
	for _, value := range []string{"before", "reset", "rebased"} {
		switch value {
		case "reset":
			shared.Tine(t, "reset", writer.Name, "--to", shared.Snapshot(t, writer.Name).Name)
		case "rebased":
			shared.Tine(t, "rebase", writer.Name)
		}
		writer.set("k", value)
		for _, statement := range []string{
			"UPDATE @ SET tail = '' WHERE k = 'k'", "DO $$BEGIN EXECUTE 'COMMENT ON TABLE @ IS NULL'; END$$", "SELECT nextval('@_numbers')",
		} {
			statement = strings.ReplaceAll(statement, "@", main.area)
			for _, s := range []*site{reader, writer, reader} { // neither may get the other's translation
				_, err := s.sql.Exec(ctx, statement)
				require.Equal(t, s == writer, err == nil, "%s: %v", statement, err)
			}
		}
		for _, statement := range []string{
			"INSERT INTO @ VALUES ('a', 'b')", "TRUNCATE @", "DROP TABLE @", "SELECT @_empty()", "CREATE DATABASE more", "SET TRANSACTION READ WRITE; DELETE FROM @",
		} {
			_, err := reader.sql.Exec(ctx, strings.ReplaceAll(statement, "@", main.area))
			require.ErrorContains(t, err, "25006", statement)
		}
		require.ErrorIs(t, reader.files.Remove(ctx, main.path("k")), client.ErrReadOnly)
		require.ErrorIs(t, os.WriteFile(filepath.Join(dir, main.path("k")), nil, 0o644), syscall.EROFS)
		_, err := reader.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &main.Doors.Bucket, Key: new(main.path("k"))})
		require.ErrorContains(t, err, "--read-only")

		require.Equal(t, everywhere("k", value), reader.read())
		mounted, err := os.ReadFile(filepath.Join(dir, main.path("k")))
		require.NoError(t, err)
		require.Equal(t, value, string(mounted))
	}
	refusal := cluster.Run(t, shared.Command(t, "run", "--read-only", "main", "--", "psql", "-c", "SELECT 1"))
	require.Contains(t, refusal.Stderr, "limited credentials cannot open main's database")
}

func TestMountsOfOneMachineShareNothingAcrossPaths(t *testing.T) {
	prepared, scope := newTask(t)
	for _, flags := range [][]string{nil, {"--local"}} {
		require.Contains(t, namesIn(t, prepared.fork().mountWith(flags...)), prepared.area)
		require.Equal(t, []string{"answer", "library"}, namesIn(t, prepared.fork().mountWith(append(flags, "--path", prepared.path("task-graders"))...)))
		own := prepared.fork()
		start, dir := shared.Snapshot(t, own.Name), own.mountWith(append(flags, "--path", scope.Path+"/")...)
		for _, move := range [][]string{{"reset", own.Name, "--to", start.Name}, {"rebase", own.Name}} {
			require.Equal(t, []string{"code", "library"}, namesIn(t, dir))
			root, err := os.Stat(dir)
			require.NoError(t, err)
			require.Equal(t, fs.ModeDir|0o750, root.Mode())
			require.NoError(t, os.Chmod(dir, 0o775))
			require.NoError(t, os.Mkdir(dir+"/sub", 0o755))
			require.NoError(t, os.WriteFile(dir+"/library", []byte("edited"), 0o644))
			require.NoError(t, os.Link(dir+"/library", dir+"/sub/again"))
			require.NoError(t, os.Rename(dir+"/sub", dir+"/moved"))
			require.NoError(t, os.Remove(dir+"/code"))
			shared.Tine(t, move...)
		}
		require.Equal(t, []string{"library", "moved"}, namesIn(t, dir))
		require.Equal(t, "edited", own.file(own.path("task/moved/again")))
		require.Equal(t, "shared", own.file(own.path("task-graders/library")))
		require.Contains(t, namesIn(t, prepared.fork().mountWith(flags...)), prepared.area)
	}

	prepared.mountWith("--local")
	joining := cluster.Run(t, shared.Command(t, "run", "--local", "--path", scope.Path, prepared.Name, "--", "ls"))
	require.Empty(t, joining.Stdout)
	require.Contains(t, joining.Stderr, "owns the branch's files")
	missing := cluster.Run(t, shared.Command(t, "run", "--path", "missing", prepared.Name, "--", "true"))
	require.Contains(t, missing.Stderr, "--path")
}

func TestAMountOutlastsAResetThatTakesItsPathAway(t *testing.T) {
	own := newSite(t).fork()
	without := shared.Snapshot(t, own.Name)
	require.NoError(t, own.files.MkdirAll(t.Context(), own.path("task/sub"), 0o755))
	with, dir := shared.Snapshot(t, own.Name), own.mountWith("--local", "--path", own.path("task"))
	require.Equal(t, []string{"sub"}, namesIn(t, dir))
	shared.Tine(t, "reset", own.Name, "--to", without.Name)
	require.NoDirExists(t, dir+"/sub")
	require.Error(t, os.Mkdir(dir+"/new", 0o755))
	shared.Tine(t, "reset", own.Name, "--to", with.Name)
	require.Equal(t, []string{"sub"}, namesIn(t, dir))

	root, err := os.OpenRoot(dir)
	require.NoError(t, err)
	defer root.Close()
	longest := strings.Repeat(strings.Repeat("x", 255)+"/", 16) // for a mount of the whole tree
	require.ErrorIs(t, root.MkdirAll(longest, 0o755), syscall.ENAMETOOLONG)
	shared.Tine(t, "sync", dir)
}

func TestALocalMountSendsAllThatItAcceptsOfTheReservedName(t *testing.T) {
	own := newSite(t).fork()
	require.NoError(t, own.files.MkdirAll(t.Context(), own.path("task/.tine"), 0o755))
	run := func(script string) string {
		return shared.Tine(t, "run", "--local", "--path", own.path("task"), own.Name, "--", "sh", "-ec", script)
	}
	require.Equal(t, "refused\n", run("mkdir other; mv -T other .tine || echo refused"))
	run("echo a >.tine/a; ln .tine/a b; chmod 700 .tine; mv other .tine; mv .tine moved")
	require.Equal(t, "refused\na\nother\n", run("mkdir .tine || ln b .tine || mv moved .tine || echo refused; ls moved"))
}

func TestGitsHookKeepsToAMountsPath(t *testing.T) {
	prepared, scope := newTask(t)
	run := func(s *site, script string) string {
		return shared.Tine(t, "run", "--local", "--path", scope.Path, s.Name, "--", "sh", "-ec", script)
	}
	require.Empty(t, run(prepared, "git init -q; git add .; git -c user.name=a -c user.email=a@b commit -qm a; git status -s; git status -s"))
	own := prepared.fork()
	own.put(place{branch.Files, "task/code"}, "done")
	own.put(place{branch.Files, "task-graders/answer"}, "changed")
	require.Equal(t, " M code\n?? new\n", run(own, "touch new; git status -s"))
}

func TestATokensScopeHoldsInAllThatItIsGiven(t *testing.T) {
	whole, scope := newTask(t)
	ctx := t.Context()
	agent, token := bearing(t, api.TokenRequest{Can: []string{"fork", "open", "discard", "diff", "log", "reset"}, Under: whole.Name, Scope: scope})
	tine := func(args ...string) cluster.Result {
		cmd := shared.Command(t, args...)
		cmd.Env = append(cmd.Env, "TINE_TOKEN="+token.Secret)
		return cluster.Run(t, cmd)
	}
	forks, err := agent.Branches(ctx, api.ForkRequest{From: whole.Name})
	require.NoError(t, err)
	snapshots, err := agent.Branches(ctx, api.ForkRequest{From: whole.Name, Snapshot: true})
	require.NoError(t, err)
	opened, err := agent.Branch(ctx, whole.Name)
	require.NoError(t, err)
	for _, b := range []client.Branch{forks[0], snapshots[0], opened} {
		require.Equal(t, "todo", open(t, whole.area, b).file("code"))
	}

	diff, err := agent.Diff(ctx, api.DiffRequest{Branch: whole.Name, Patch: true})
	require.NoError(t, err)
	require.Equal(t, 3, diff.Counts[branch.Files], "the root, code and library")
	require.Equal(t, 1, diff.Counts[branch.Objects])
	text, err := json.Marshal(diff)
	require.NoError(t, err)
	require.Contains(t, string(text), "+++ b/code")
	require.NotContains(t, string(text), "graders")

	other := whole.fork()
	other.set("task-graders/more", "secret")
	other.mustLand(whole)
	log, err := agent.Log(ctx, api.LogRequest{Branch: whole.Name})
	require.NoError(t, err)
	require.Equal(t, 1, log.Merges[0].Counts[branch.Rows])
	require.NotContains(t, log.Merges[0].Counts, branch.Files)
	require.Contains(t, tine("log", whole.Name).Stdout, "1 row, ? files")
	require.NotContains(t, shared.Tine(t, "log", whole.Name), "?")

	require.Contains(t, tine("reset", whole.Name, "--to", snapshots[0].Name).Stderr, "only the branches that it forked")
	require.Zero(t, tine("reset", forks[0].Name, "--to", snapshots[0].Name).Status)

	dir := t.TempDir()
	require.Empty(t, tine("checkout", forks[0].Name, dir).Stderr)
	require.Equal(t, []string{".tine", "code", "library"}, namesIn(t, dir))
	require.NoError(t, os.WriteFile(dir+"/library", []byte("synced"), 0o644))
	require.NotZero(t, cluster.Run(t, shared.Command(t, "sync", dir)).Status, "wider credentials would put it at another root")
	require.Empty(t, tine("sync", dir).Stderr)
	synced := open(t, whole.area, shared.Branch(t, forks[0].Name))
	require.Equal(t, "synced", synced.file(whole.path("task/library")))
	require.Equal(t, "shared", synced.file(whole.path("task-graders/library")))

	require.Contains(t, tine("export", whole.Name, t.TempDir()).Stderr, "cannot export")
	for _, right := range []string{"merge", "revert", "rebase", "status"} {
		_, err := shared.Client.CreateToken(ctx, api.TokenRequest{Can: []string{right}, Scope: scope})
		require.ErrorContains(t, err, "cannot have the right "+right)
	}
	for _, flag := range []string{"--path=", "--path=/", "--path=../a", "--prefix="} {
		require.NotZero(t, cluster.Run(t, shared.Command(t, "env", whole.Name, flag)).Status, flag)
	}
}
