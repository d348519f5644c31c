package combine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

var histories = flag.Uint64("histories", 6, "how many random histories of git to try")

func TestEachSideStaysOnItsGitBranch(t *testing.T) {
	for _, combine := range []bool{true, false} {
		t.Run(fmt.Sprint("combine=", combine), func(t *testing.T) {
			t.Parallel()
			main := onMain(t).fork()
			main.sh(repository)
			agent := main.fork()
			agent.sh(`git checkout -qb feature; put 1 a1; save a1`)
			main.sh(`put 60 m1; save m1`)
			agent.combine()
			const state = `git branch --show-current; git status -s; git log -1 --format=%s`

			main.sh(`git branch -qd feature; put 50 m2; save m2`)
			require.Empty(t, main.merge(api.MergeRequest{Into: agent.Name, Combine: combine}).Conflicts)
			require.Equal(t, "feature\nm2\n", agent.sh(state))

			agent.sh(`put 10 a2; save a2`)
			require.Empty(t, agent.merge(api.MergeRequest{Combine: combine}).Conflicts)
			require.Equal(t, "trunk\na2\n", main.sh(state))
			main.sound()
		})
	}
}

// Each branch has a twin on disk that does the same with git alone, and pulls where the branch merges.
func TestRandomHistoriesEndAsWithGitPull(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, main := rand.New(rand.NewPCG(seed, 0)), onMain(t).fork()
			main.sh(repository)
			sides := []*desk{main, main.fork(), main.fork()}
			twins := map[*desk]*desk{}
			for _, side := range sides {
				twins[side] = &desk{t: t, area: main.area, root: t.TempDir()}
				main.sh(fmt.Sprintf("git clone -q . %s/$0", twins[side].root))
			}
			for step := range 30 {
				side := sides[random.IntN(len(sides))]
				scripts := []string{
					`echo $n >f$n; save c$n`, `echo $n >f$n; save c$n`, `echo $n >f$n; save c$n`,
					`git checkout -qb b$n`, `git checkout -q --detach`, `git tag t$n`, `git gc -q`, `git pack-refs --all`,
				}
				if choice := random.IntN(len(scripts) + 6); choice < len(scripts) {
					script := fmt.Sprintf("n=%d; %s", step, scripts[choice])
					t.Log(side.Name, script)
					side.sh(script)
					twins[side].sh(script)
					continue
				}
				source, target := main, sides[1+random.IntN(2)]
				if random.IntN(2) == 0 {
					source, target = target, source
				}
				request := api.MergeRequest{Into: target.Name, Combine: random.IntN(2) == 0}
				reply := source.merge(request)
				t.Log(source.Name, "into", target.Name, "combine", request.Combine, "landed", reply.Landed)
				if !reply.Landed {
					source.into(target, "")
				}
				twins[target].sh(fmt.Sprintf("git pull -q --no-rebase --no-edit --tags %s/$0 HEAD", twins[source].root))
				const state = `git fsck --no-dangling 2>&1; git status -s; git log --no-merges --format=%s | sort; git ls-tree HEAD; git tag`
				require.Equal(t, twins[target].sh(state), target.sh(state))
			}
		})
	}
}
