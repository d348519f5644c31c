package files

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// gitTurn defines agree, which compares git's status with what it finds by looking at everything.
	gitTurn = `export GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=t GIT_CONFIG_GLOBAL=/dev/null
		plainly() { GIT_CONFIG_COUNT=0 git --no-optional-locks -c core.untrackedCache=false "$@"; }
		agree() { diff <(plainly status --porcelain) <(git --no-optional-locks status --porcelain) >&2; }
		set -x
		`
	smallRepository = `mkdir -p r/{a,b,c}/{d,e}; cd r; for d in . ? ?/?; do echo 1 >$d/f; echo 2 >$d/g; done; ln a/d/f c/e/linked
		git init -q; git config core.untrackedCache true; git add -A; git commit -qm first; sleep 1.1; git status; git status`
)

func withHook(t *testing.T, branch, script string) string {
	t.Helper()
	return shared.Tine(t, "run", "--local", branch, "--", "bash", "-ec", gitTurn+script)
}

func TestGitIsToldOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	const told = `GIT_TRACE_FSMONITOR=1 git status 2>&1 | sed -n "s/.*refresh_callback '\(.*\)'.*/\1/p"`
	parent := fork(t, "main")
	withHook(t, parent.Name, smallRepository)
	child := fork(t, shared.Snapshot(t, parent.Name).Name)
	withHook(t, parent.Name, "echo later >>r/f")
	require.Empty(t, withHook(t, child.Name, "cd r; "+told))
	require.NoError(t, filesOf(child).WriteFile(t.Context(), "r/b/g", []byte("by a client"), 0o644))
	require.Equal(t, "a/d/f\nb/g\nc/e/linked\n", withHook(t, child.Name, "echo outside >x; cd r; echo 3 >>a/d/f; "+told))
}

// From 2.36 on git looks at every submodule anyway, so this checks what it is told.
func TestGitIsToldOfACommitInASubmodule(t *testing.T) {
	t.Parallel()
	told := withHook(t, fork(t, "main").Name, `git init -q r; cd r; git init -q deep/inner; git -C deep/inner commit -q --allow-empty -m 1
		git submodule -q add --name other ./deep/inner deep/inner; git submodule -q absorbgitdirs; git commit -qm outer; git status -s; git status -s
		git -C deep/inner commit -q --allow-empty -m 2; agree; GIT_TRACE_FSMONITOR=1 git status 2>&1`)
	require.Contains(t, told, "refresh_callback 'deep/inner'")
}

func TestGitHasNoWarningOnceTheHookIsGone(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	withHook(t, b.Name, "git init -q r; cd r; touch f; git add f; git status")
	require.Equal(t, "A  f\n", sh(t, mounted(t, b)+"/r", "git status --porcelain 2>&1"))
}

func TestGitMissesNoChange(t *testing.T) {
	t.Parallel()
	prepared := fork(t, "main")
	withHook(t, prepared.Name, smallRepository)
	for name, turns := range map[string][]string{
		"a command that scans nothing gets the first token": {
			"touch a/d/new; echo 3 >>b/f; cp .git/index .git/copy; mv .git/copy .git/index; echo 3 >>f; git add f",
		},
		"an inner repository": {
			"mkdir s; git status; git init -q s", "cd s; touch f; git add f; git commit -qm s; cd ..; git add s; git commit -qm s; git status",
			"echo 3 >>s/f", "git -C s commit -qam more",
		},
		"rules to ignore":    {"touch a/d/x; git status", "echo x >a/.gitignore", "git status; echo y >a/.gitignore"},
		"a working tree":     {"git worktree add -q ../w; cd ../w; git status", "cd ../w; echo 3 >>a/f; touch b/new; agree; cd ../r"},
		"a swapped tree":     {"cp -a . ../other; echo 3 >>../other/a/f; git status; cp .git/index ../other/.git; cd ..; mv r old; mv other r; cd r"},
		"a long answer":      {"git status; (cd a; seq -f %0200g 700 | xargs touch); echo 3 >>g; echo 3 >>c/f"},
		"another mount":      {`unshare -rm bash -ec "$(declare -f); mount -t tmpfs none a/d; agree"`},
		"outside the branch": {"cp -a . " + t.TempDir() + "/r; cd $_; git status; git status; echo 3 >>a/f; touch b/new"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := fork(t, prepared.Name)
			for _, script := range turns {
				withHook(t, b.Name, "cd r; "+script+"; agree")
				withHook(t, b.Name, "cd r; agree")
			}
		})
	}
	t.Run("an index from after the fork", func(t *testing.T) {
		t.Parallel()
		parent, index := fork(t, prepared.Name), t.TempDir()+"/index"
		owned(t, parent)
		withHook(t, parent.Name, "cd r; agree") // so that the next token names a version from before the fork
		child := fork(t, parent.Name)
		withHook(t, parent.Name, "cd r; echo 3 >>a/f; git add a/f; git status; cp .git/index "+index)
		withHook(t, child.Name, "cd r; GIT_INDEX_FILE="+index+" agree; cp "+index+" .git/index; agree")
		withHook(t, child.Name, "cd r; agree")
	})
	t.Run("a reset and a rebase, with the mount kept", func(t *testing.T) {
		t.Parallel()
		b, index := fork(t, prepared.Name), t.TempDir()+"/index"
		owned(t, b)
		withHook(t, b.Name, "cd r; echo 3 >>a/f; touch b/new; git status")
		point := shared.Snapshot(t, b.Name)
		withHook(t, b.Name, "cd r; rm -r c; touch a/later; git add -A; git commit -qm wrong; git status; cp .git/index "+index)
		reset(t, b, point)
		withHook(t, b.Name, "cd r; GIT_INDEX_FILE="+index+" agree; agree; git status")
		withHook(t, b.Name, "echo 3 >>r/b/g")
		shared.Tine(t, "rebase", b.Name)
		require.Contains(t, withHook(t, b.Name, "cd r; agree; git status --porcelain"), " M b/g")
	})
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			randomGitHistory(t, prepared.Name, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// randomGitHistory changes a repository through each kind of mount, forks and merges.
func randomGitHistory(t *testing.T, from string, r *rand.Rand) {
	pick := func(choices ...string) string { return choices[r.IntN(len(choices))] }
	path := func() string {
		return pick("", "a/", "b/", "c/", "a/d/", "b/e/", "c/e/") + pick("d", "e", "f", "g", "h")
	}
	edit := func() string {
		script := pick("echo $RANDOM >>X", "echo $RANDOM >>X", "rm -r X", "mv -T X Y", "mv -T X Y", "mkdir -p X && touch X/f", "chmod +x X", "ln X Y", "ln -s f X", "cp -r X Y")
		return "(" + strings.NewReplacer("X", path(), "Y", path()).Replace(script) + ") || true; "
	}
	b := fork(t, from)
	for range 12 {
		switch r.IntN(4) {
		case 0:
			b = fork(t, b.Name)
		case 1:
			shared.Tine(t, "run", b.Name, "--", "bash", "-c", "cd r; "+edit()+edit())
		case 2:
			side := fork(t, b.Name)
			withHook(t, side.Name, "cd r; "+edit()+pick("", "git status; ", "git add -A; ")+edit())
			require.Empty(t, shared.Merge(t, side.Name).Conflicts)
		}
		script := "cd r; agree; "
		for range 3 {
			script += edit() + pick("", "git status; ", "git status; ", "git add -A; git commit -qm more || true; ", "git add f || true; ", "git reset -q --hard; ") + edit() + "agree; "
		}
		withHook(t, b.Name, script)
	}
}
