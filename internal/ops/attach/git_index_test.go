package attach

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// repository is an attached one. Git runs in the real tree, or in a copy of main whose changes are then written to main.
type repository struct {
	*site
	dir string // of the working tree
}

func runIn(t testing.TB, dir, script string) string {
	cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GIT_AUTHOR_NAME=a", "GIT_AUTHOR_EMAIL=a@example.com", "GIT_COMMITTER_NAME=a", "GIT_COMMITTER_EMAIL=a@example.com")
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s: %s", script, out)
	return string(out)
}

func newRepository(t *testing.T, options, setUp, dir string) repository {
	s := newSite(t, nil)
	runIn(t, s.root, "git init -q --template= "+options+" app; cd app; echo one >notes; git add .; git commit -qm start; "+setUp)
	require.NoError(t, s.adoptAll(t.Context()))
	return repository{s, dir}
}

func (r repository) inRealTree(script string) { runIn(r, filepath.Join(r.root, r.dir), script) }

// refresh has git rewrite its index, which it does only if some file's stat data is not as cached.
func (r repository) refresh(command string) {
	r.inRealTree(`index=$(git rev-parse --git-path index); was=$(cksum <$index)
		for try in $(seq 30); do ln notes twin; rm twin; ` + command + `; [ "$(cksum <$index)" = "$was" ] || exit 0; sleep 0.1; done; exit 1`)
}

func (r repository) onMain(script string) string {
	before, err := r.shown(mainView)
	require.NoError(r, err)
	copied := &site{TB: r.TB, root: r.TempDir()}
	for name, text := range before {
		require.NoError(r, os.MkdirAll(filepath.Dir(filepath.Join(copied.root, name)), 0o755))
		if text == "dir" {
			require.NoError(r, os.MkdirAll(filepath.Join(copied.root, name), 0o755))
		} else {
			require.NoError(r, os.WriteFile(filepath.Join(copied.root, name), []byte(text), fs.FileMode(0o644)))
		}
	}
	out := runIn(r, filepath.Join(copied.root, r.dir), script)
	var ops []filewire.Op
	for name, text := range copied.real() {
		if text != "dir" && text != before[name] {
			ops = append(ops, writeOp(name, text))
		}
	}
	if len(ops) > 0 {
		r.apply(ops...)
	}
	return out
}

func (r repository) landWinner(name string) {
	r.onMain("echo fix >" + name + "; git add " + name + "; git commit -qm winner")
	require.NoError(r, r.follow(r.Context()))
}

func (r repository) nextCommitUndoesNothing() {
	r.Helper()
	require.Equal(r, "M\tnotes\n", r.onMain("echo more >>notes; git commit -qam engineer; git show --format= --name-status"))
}

func (r repository) refusesRescan() {
	r.Helper()
	before, err := r.shown(mainView)
	require.NoError(r, err)
	stores := &Stores{index: r.index, mirrors: []*mirror{r.mirror}}
	_, err = stores.Rescan(r.Context(), api.RescanRequest{}, func(context.Context) (string, branch.Version, error) { return "", 0, errFlaky })
	require.ErrorContains(r, err, "nothing was adopted")
	r.shows(mainView, before)
}

func TestARefreshOfGitsIndexIsNoOutsideChange(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ options, setUp, dir, command string }{
		"status":    {dir: "app", command: "git status"},
		"diff":      {dir: "app", command: "git diff"},
		"version 3": {setUp: "echo >far; git add far; git commit -qm far; git update-index --skip-worktree far", dir: "app", command: "git status"},
		"version 4": {setUp: "git update-index --index-version 4", dir: "app", command: "git -c core.untrackedCache=true status"},
		"converted": {dir: "app", command: "git update-index --index-version 4 --refresh"},
		"split":     {setUp: "git update-index --split-index", dir: "app", command: "touch -d '1 hour' .git/sharedindex.*; git -c splitIndex.maxPercentChange=100 status"},
		"SHA-256":   {options: "--object-format=sha256", dir: "app", command: "git status"},
		"linked":    {setUp: "git worktree add -q ../side; echo gitdir: ../app/.git/worktrees/side >../side/.git", dir: "side", command: "git status"},
		"submodule": {setUp: "git clone -q --template= --no-hardlinks . sub; git submodule -q add ./sub sub; git submodule -q absorbgitdirs", dir: "app/sub", command: "git status"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRepository(t, c.options, c.setUp, c.dir)
			fork := r.cluster.Fork(mainView)
			attached, err := r.shown(fork)
			require.NoError(t, err)
			for _, winner := range []string{"first", "second"} { // of an original, and then of one that was written back
				r.refresh(c.command)
				require.Empty(t, r.diverged())
				require.NoError(t, r.flush(t.Context()), "as for a detach")
				require.Empty(t, r.rescan(false).Paths)
				r.landWinner(winner)
				require.Empty(t, r.diverged())
				r.inRealTree("git diff --cached --quiet")
			}
			r.shows(fork, attached)
			r.nextCommitUndoesNothing()
		})
	}
}

func TestARescanAdoptsNoIndexThatWouldUndoACommit(t *testing.T) {
	t.Parallel()
	const stage = "echo draft >draft; git add draft"
	for name, story := range map[string]func(repository){
		"staged before a winner": func(r repository) { r.inRealTree(stage); r.landWinner("fix") },
		"staged during write-back": func(r repository) {
			r.inRealTree("echo draft >draft; cp .git/index .git/index.lock; GIT_INDEX_FILE=.git/index.lock git add draft")
			r.landWinner("fix")
			r.inRealTree("mv .git/index.lock .git/index")
		},
		"put back after write-back": func(r repository) {
			r.inRealTree("cp .git/index .git/was")
			r.landWinner("fix")
			r.inRealTree("mv .git/was .git/index")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRepository(t, "", "", "app")
			story(r)
			r.refusesRescan()
			r.inRealTree("rm .git/index") // as it advises
			r.rescan(false)
			r.onMain("git reset -q")
			r.nextCommitUndoesNothing()
			require.Empty(t, r.diverged())
		})
	}
}

func TestARescanAdoptsAnIndexThatGoesWithItsCommit(t *testing.T) {
	t.Parallel()
	r := newRepository(t, "", "", "app")
	r.landWinner("notes")
	r.inRealTree("echo draft >draft; git add draft")
	r.rescan(false)
	require.Equal(t, "A  draft\n", r.onMain("git status --short"))
	require.Empty(t, r.diverged())

	r.inRealTree("echo more >>notes; git commit -qam outside")
	r.landWinner("rival")
	require.NotEmpty(t, r.rescan(false).Snapshots)
	require.Equal(t, "outside ?? rival", strings.Join(strings.Fields(r.onMain("git log -1 --format=%s; git status --short")), " "))
}
