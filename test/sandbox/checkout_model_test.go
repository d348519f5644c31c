package sandbox_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
)

// history prints what a merge goes by: each file's contents, the base's path for its inode, and whether it still has the base's time.
const history = describe + `history() {
	describe
	find . ! -type d -printf '%i %p %y %T@\n' | awk 'NR == FNR { was[$1] = $2; next } { print $2, "was", was[$1], $3 == "f" && $4 < 2e3 }' "$1" - | LC_ALL=C sort
}; export -f history
`

// randomEdits returns a script whose commands may fail, but fail alike on any file system.
func randomEdits(random *rand.Rand, round int) string {
	names := []string{"a", "b", "c", "d", "e", "d/a", "d/b", "e/a", "d/d", "d/d/a", "e/d", "e/d/a"}
	edits := []string{
		"mkdir -p %[1]s", "rm -rf %[1]s", "mv -T %[1]s %[2]s", "mv -T %[1]s %[2]s", "mv -T %[1]s t%[3]d && mv -T %[2]s %[1]s; mv -T t%[3]d %[2]s",
		"[ -L %[1]s ] || echo %[3]d >>%[1]s", "[ -L %[1]s ] || echo %[3]d >%[1]s", "echo %[3]d >t%[3]d; mv -T t%[3]d %[1]s", "[ -f %[1]s ] && touch %[1]s",
		"cp %[1]s t%[3]d && mv t%[3]d %[1]s", "ln -sT x%[3]d %[1]s", "chmod g+w,o-r %[1]s",
	}
	text := "exec 2>/dev/null\n"
	for i := range 1 + random.IntN(5) {
		text += fmt.Sprintf(edits[random.IntN(len(edits))]+"\n", names[random.IntN(len(names))], names[random.IntN(len(names))], 10*round+i)
	}
	return text + ":"
}

// killedSync runs a sync, and kills it when its commit reaches a gateway. It returns what passes that commit on.
func killedSync(t *testing.T, dir string, b client.Branch) (deliver func()) {
	door := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: b.Doors.S3[0]})
	sync, started := script(t, dir, b, `eval "$(tine env $B --doors direct)"; TINE_TOKEN= TINE_S3_DOORS=$GATEWAY exec tine sync work --state state`), make(chan struct{})
	var held atomic.Pointer[http.Request]
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/apply") {
			door.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		commit := r.Clone(context.Background())
		commit.Body = io.NopCloser(bytes.NewReader(body))
		held.Store(commit)
		<-started
		_ = sync.Process.Kill()
	}))
	defer gateway.Close()
	sync.Env = append(sync.Env, "GATEWAY="+gateway.Listener.Addr().String())
	require.NoError(t, sync.Start())
	close(started)
	err := sync.Wait()
	require.Equal(t, held.Load() != nil, err != nil, "only a sync with nothing to send ends well: %v", err)
	return func() {
		if commit := held.Load(); commit != nil {
			door.ServeHTTP(httptest.NewRecorder(), commit)
		}
	}
}

// One script runs in a checkout of one fork, which meets every mishap, and in a mount of another, which meets none.
func TestACheckoutEndsAsAMountDoes(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, dir, base := rand.New(rand.NewPCG(seed, 42)), publicDir(t), shared.Fork(t, "main")
			run := func(b client.Branch, text string) string { return output(t, script(t, dir, b, history+text)) }
			run(base, `tine run $B -- bash -ec 'mkdir -p d/d e; for f in a b c d/a d/b e/a d/d/a; do echo $f >$f; touch -d @1000 $f; done; find . -type f -printf "%i %p\n"' >inodes`)
			shows := func(b client.Branch) string { return run(b, `tine run $B -- bash -c "history $PWD/inodes"`) }
			copied, mounted := shared.Fork(t, base.Name), shared.Fork(t, base.Name)
			run(copied, "tine checkout $B work --state state")
			snapshots, story := []client.Branch{shared.Snapshot(t, copied.Name)}, ""
			var late []func()
			for round := range 24 {
				edits, mishap := randomEdits(random, round), random.IntN(7)
				story += fmt.Sprintf("%s then mishap %d\n", edits, mishap)
				run(mounted, fmt.Sprintf("(cd work; sh -c '%[1]s'); tine run $B -- sh -c '%[1]s'", edits))
				flag := ""
				switch mishap {
				case 0:
					killedSync(t, dir, copied)()
					snapshots = append(snapshots, shared.Snapshot(t, copied.Name))
					continue
				case 1:
					run(copied, "tine sync work --state state; echo >work/brief") // whose commit nothing later would contradict
					late = append(late, killedSync(t, dir, copied))
					run(copied, "rm work/brief")
				case 5:
					late = append(late, killedSync(t, dir, copied))
					continue
				case 2, 3:
					flag = " --reapply"
					run(copied, "tine reset $B --to "+snapshots[random.IntN(len(snapshots))].Name)
				case 4:
					flag = " --reapply"
					run(copied, "tine rebase $B")
				}
				if flag != "" {
					run(copied, "tine sync work --state state 2>&1 | grep -q -- --reapply")
				}
				run(copied, "tine sync work --state state"+flag)
				for _, deliver := range late {
					deliver()
				}
				late, snapshots = nil, append(snapshots, shared.Snapshot(t, copied.Name))
				require.Equal(t, shows(mounted), shows(copied), story)
			}
			run(copied, "tine sync work --state state")
			merged := func(b client.Branch) string {
				into := shared.Fork(t, base.Name)
				return run(into, "tine merge "+b.Name+" --into $B >/dev/null; tine run $B -- bash -c describe")
			}
			require.Equal(t, merged(mounted), merged(copied), story)
		})
	}
}
