package combine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// In these scripts $f is a file, $at a line and $n a new number. Each line and file that the engineer makes has the word mine and its number.
var (
	engineerSteps = []string{
		`sed -i "${at}a mine$n" $f`, `sed -i "${at}a mine$n" $f`, `sed -i "${at}a mine$n" $f; git add $f`,
		`cp $f .git/aside; sed -i "${at}a mine$n" $f; git add $f; mv .git/aside $f`,
		`mkdir -p d; echo mine$n >d/u$n`, `echo mine$n >u$n; git add u$n`, `printf '\0mine%s\n' $n >blob`, `ln -s mine$n l$n`, `echo mine$n >>.env`,
		`git mv $f r$n`, `git stash -qu`, `git commit -qm c$n`, `echo >c$n; git add c$n; git commit -qm c$n c$n`, `git reset -q --soft HEAD~`, `git gc -q`,
	}
	// These keep all that they find.
	gentleSteps = []string{
		`sed -i "${at}a won$n" $f`, `sed -i "${at}a won$n" $f`, `echo won$n >w$n`, `echo won$n >w$n; git add w$n; git commit -qm w$n w$n`,
		`git commit -qm w$n`, `echo won$n >o$n.o`, `git gc -q --prune=now`,
	}
	roughSteps = []string{
		`git reset -q --hard`, `git reset -q`, `git checkout -q -- .`, `git restore -SW $f`, `git stash -q`, `git stash -qu`, `git stash pop -q`, `git stash clear`,
		`git clean -qfd`, `git clean -qfdx`, `rm -r d`, `git rm -qf $f`, `git mv $f m$n`, `sed -i "${at}s/.*/won$n/" $f`, `sed -i /mine/d $f`,
		`git add -A; git commit -qm w$n`, `git checkout -qb b$n; git commit -qam w$n; git checkout -q -`,
	}
)

// mine lists the engineer's words that HEAD lacks, by where they are. With all set, it lists those that HEAD has too.
const mine = `words() { grep -aho 'mine[0-9]*' | sort -u || :; }
	committed=$(git grep -ah mine HEAD | words; git ls-tree -r HEAD | awk '$1 == 120000 { print $3 }' | git cat-file --batch | words)
	test -z "${all:-}" || committed=
	find . -name .git -prune -o -type f -exec cat {} + -o -type l -printf '%l\n' | words | { grep -vxF "$committed" || :; } | sed 's/^/file:/'
	git ls-files -s | cut -d' ' -f2 | git cat-file --batch | words | { grep -vxF "$committed" || :; } | sed 's/^/index:/'
	git stash list --format='stash:%H:%an' | grep :engineer || :`

// The check knows nothing of how merges decide. It compares what git and the files show on main before and after each.
func TestRandomWinnersRemoveNoUncommittedWork(t *testing.T) {
	for seed := range (*histories + 1) / 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, main, count := rand.New(rand.NewPCG(seed, 4)), onMain(t), 0
			play := func(d *desk, steps []string, most int) {
				script := map[bool]string{true: "export GIT_AUTHOR_NAME=engineer\n"}[d == main]
				for range 1 + random.IntN(most) {
					count++
					step := steps[random.IntN(len(steps))]
					script += fmt.Sprintf("n=%d at=%d f=%s; { %s; } >/dev/null 2>&1 || :\n", count, 1+random.IntN(12), []string{"a", "b", "d/c"}[random.IntN(3)], step)
				}
				t.Log(d.Name, script)
				d.sh(script)
			}
			main.sh(`git init -qb trunk --template=; mkdir d; seq 12 | tee a b d/c; printf '*.o\n.env\n' >.gitignore; save first`)
			refusals := 0
			for round := range 8 {
				play(main, engineerSteps, 4)
				winner, gentle, busy := main.fork(), round%4 == 0, random.IntN(2) == 0
				play(winner, gentleSteps, 2)
				if !gentle {
					play(winner, roughSteps, 3)
					play(winner, gentleSteps, 2)
				}
				if busy {
					play(main, engineerSteps, 2)
				}
				request := api.MergeRequest{Combine: random.IntN(2) == 0}
				before, reply := main.sh(mine), winner.merge(request)
				t.Log("combine", request.Combine, "conflicts", reply.Conflicts)
				require.True(t, reply.Landed || busy || !gentle, "a winner that has kept all is refused")
				if !reply.Landed {
					refusals++
					winner.settle(request, branch.Theirs)
				}
				after := strings.Fields(main.sh(`git fsck --no-dangling --no-progress >&2; all=1;` + mine))
				for _, word := range strings.Fields(before) {
					if staged, is := strings.CutPrefix(word, "index:"); is && strings.Contains(strings.Join(after, " ")+" ", "file:"+staged+" ") {
						continue // it has only been unstaged
					}
					require.Contains(t, after, word)
				}
			}
			require.Positive(t, refusals, "no winner has met the engineer's work")
		})
	}
}
