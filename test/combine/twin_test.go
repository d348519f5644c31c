package combine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

var twins = flag.Uint64("twins", 16, "how many random histories to compare with git on a disk")

const (
	// gitState is the commits, the index and the working tree.
	gitState = `git fsck --no-dangling 2>&1; git branch --show-current; git log --no-merges --format=%s | sort; git ls-tree -r HEAD; git ls-files -s
		git status -s; find . -name .git -prune -o -type f -print | sort | xargs -r md5sum`
	// anyFile sets f to one that git tracks.
	anyFile = `f=$(git ls-files | awk -v r=$r '{ all[NR] = $0 } END { print all[1 + r % NR] }'); `
)

var (
	unsaved = []string{anyFile + `put $l e$n $f`, anyFile + `put $l e$n $f; git add -A`, `seq $n 3 99 >n$n`, `seq $n 3 99 >n$n; git add -A`}
	saved   = []string{
		anyFile + `put $l e$n $f; save c$n`, anyFile + `put $l e$n $f; save c$n`, anyFile + `put $l e$n $f; save c$n`,
		`seq $n 3 99 >n$n; save c$n`, anyFile + `git mv $f m$n; save c$n`, anyFile + `git rm -qf $f; echo $n >n$n; save c$n`,
	}
	contested = []string{`git mv sub/x m$n; save c$n`, `git mv sub d$n; save c$n`, `git rm -qf sub/x; save c$n`}
	cleaning  = []string{`git add -A; git commit -q --allow-empty -m c$n`, `git add -A; git commit -q --allow-empty -m c$n`, `git reset -q --hard; git clean -qfd`, `git stash -qu; git stash clear`}
	chores    = []string{
		`git pull -q --no-rebase --no-edit origin trunk || git merge --abort`, `git pull -q --no-rebase --no-edit origin trunk || git merge --abort`,
		`git pull -q --no-rebase --no-edit origin trunk && git revert --no-edit origin/trunk || git reset -q --hard`,
		`git gc -q`, `git checkout -qb b$n`,
	}
)

// pair is a branch, and a directory on a disk that does the same with git alone.
type pair struct{ tine, disk *desk }

type twinHistory struct {
	*rand.Rand
	t    *testing.T
	step int
}

// script picks one, and gives it its numbers. Fixed dates give both twins the same commits.
func (h *twinHistory) script(scripts ...[]string) string {
	h.step++
	all := slices.Concat(scripts...)
	return fmt.Sprintf("n=%d r=%d l=%d; export GIT_{AUTHOR,COMMITTER}_DATE=\"$((1700000000 + n)) +0000\"; %s", h.step, h.IntN(60), 1+3*h.IntN(10), all[h.IntN(len(all))])
}

func (h *twinHistory) work(p pair, scripts ...[]string) {
	script := h.script(scripts...)
	h.t.Log(p.tine.Name, script)
	require.Equal(h.t, cluster.Run(h.t, p.disk.command(script)).Status, cluster.Run(h.t, p.tine.command(script)).Status)
}

// pull has home take guest, which is clean, by a merge or a rebase. It reports whether the twins can go on.
func (h *twinHistory) pull(home, guest pair, rebase bool) bool {
	land := func(choices []api.Choice) api.MergeReply {
		if !rebase {
			return guest.tine.merge(api.MergeRequest{Into: home.tine.Name, Combine: true, Choices: choices, KeepSeconds: new(600.0)})
		}
		reply, err := shared.Client.Rebase(h.t.Context(), api.RebaseRequest{Branch: home.tine.Name, Combine: true, Choices: choices})
		require.NoError(h.t, err)
		return reply
	}
	before, reply := home.tine.sh(gitState), land(nil)
	h.t.Logf("%s takes %s, rebase %t, landed %t", home.tine.Name, guest.tine.Name, rebase, reply.Landed)
	if !reply.Landed {
		require.Equal(h.t, before, home.tine.sh(gitState))
		h.choose(home.tine, reply, land)
		return false
	}
	home.disk.sh(fmt.Sprintf("git stash -qu; git pull -q --no-rebase --no-edit %s/$0 HEAD", guest.disk.root))
	const current = `git branch --show-current`
	if name := guest.disk.sh(current); name == home.tine.sh(current) { // only a side with no commit of its own may follow the other's switch
		home.disk.sh(`test $(git rev-parse HEAD) != $(git rev-parse FETCH_HEAD) || git checkout -qB ` + name)
	}
	if cluster.Run(h.t, home.disk.command(`test -z "$(git stash list)" || git stash pop -q --index`)).Status != 0 {
		require.Equal(h.t, home.disk.sh(`git ls-tree -r HEAD`), home.tine.sh(`git ls-tree -r HEAD`))
		return false
	}
	require.Equal(h.t, home.disk.sh(gitState), home.tine.sh(gitState))
	if rebase || h.IntN(4) > 0 || guest.tine.Parent != home.tine.Name { // a branch reverts only its descendants' work
		return true
	}
	home.tine.sh(h.script([]string{`git gc -q`, `git pack-refs --all`, `:`}))
	shared.Tine(h.t, "revert", fmt.Sprint(reply.ID))
	require.Equal(h.t, before, home.tine.sh(gitState))
	return false
}

// choose settles conflicts at random. What was clean must stay so.
func (h *twinHistory) choose(home *desk, reply api.MergeReply, land func([]api.Choice) api.MergeReply) {
	status := home.sh(`git status -s`)
	for choices := []api.Choice(nil); !reply.Landed; reply = land(choices) {
		for _, conflict := range reply.Conflicts {
			if strings.HasSuffix(conflict.Key, "/.git") {
				return
			}
			choices = append(choices, api.Choice{Conflict: conflict.ID, Take: []branch.Side{branch.Ours, branch.Theirs}[h.IntN(2)]})
			h.t.Log(conflict.Key, conflict.Detail, choices[len(choices)-1].Take)
		}
		require.Less(h.t, len(choices), 50)
	}
	if now, _ := home.sound(); status == "" {
		require.Empty(h.t, now)
	}
}

func TestLandingsEndAsAPullOnADiskOrAreRefused(t *testing.T) {
	for seed := range *twins * 3 / 2 { // in the last third, both sides take one file from its path
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h, main := &twinHistory{Rand: rand.New(rand.NewPCG(seed, 1)), t: t}, pair{tine: onMain(t)}
			rebases := seed%4 == 0
			if !rebases { // only main can be rebased on, and others' work there would come along
				t.Parallel()
				main.tine = main.tine.fork()
			}
			onDisk := func() *desk { return &desk{t: t, area: main.tine.area, root: t.TempDir()} }
			upstream := onDisk()
			upstream.sh(h.script([]string{`git init -qb trunk; mkdir sub; seq 30 >code; seq 101 130 >sub/x; save first`}))
			main.disk = onDisk()
			h.work(main, []string{fmt.Sprintf("git clone -q --template= --no-local %s/$0 .; mkdir .git/info", upstream.root)})
			h.work(main, unsaved[:2], unsaved[3:], saved[:1])
			fork := pair{main.tine.fork(), onDisk()}
			main.disk.sh(fmt.Sprintf("cp -a . %s/$0", fork.disk.root))
			for range 2 {
				upstream.sh(h.script(saved) + ` || git commit -q --allow-empty -m c$n`)
				contest := seed >= *twins
				for _, p := range []pair{main, fork} {
					h.work(p, cleaning)
					h.work(p, chores)
					if contest {
						h.work(p, contested)
					} else {
						h.work(p, saved, chores, unsaved)
					}
				}
				home, guest := main, fork
				if h.IntN(2) == 0 {
					home, guest = fork, main
				}
				h.work(guest, cleaning)
				if !h.pull(home, guest, rebases && home == fork) {
					return
				}
			}
		})
	}
}
