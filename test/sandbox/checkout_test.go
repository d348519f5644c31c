package sandbox_test

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

// describe prints all that a checkout carries of the current directory.
const describe = `describe() { find . -mindepth 1 -path ./.tine -prune -o -printf '%p %y %m %l\n' -type f -exec md5sum {} + | LC_ALL=C sort; }; export -f describe
same() { diff <(cd "$1" && describe) <(tine run $B -- bash -c "cd ${2:-.} && describe"); }
`

func inFork(t *testing.T, text string) string {
	t.Helper()
	return output(t, script(t, publicDir(t), shared.Fork(t, "main"), describe+text))
}

func TestACheckoutCarriesEveryKindOfChange(t *testing.T) {
	require.Equal(t, "0\n1\npaths changed in B: 0\nlinked linked+\n1000000000\n", inFork(t, `
		tine run $B -- bash -ec 'mkdir -p app/{gone/deep,dir,locked} beside; cd app; for f in edit chmod file gone/deep/f dir/f locked/f $(printf "\377")" *"; do echo "$f" >"$f"; done
			echo linked >link1; ln link1 link2; ln -s /nowhere symlink; mkfifo pipe; : >empty; truncate -s 20M sparse; touch -d @1000000000 file; chmod 555 locked; git init -q'
		tine checkout $B work --path app/; same work app
		git -C work status --porcelain | grep -c tine || :
		cd work; stat -c %Y file | grep -c 1000000000
		echo more >>edit; chmod 700 chmod; rm -r gone dir file; echo >dir; mkdir -p file/new; mv empty file/new; ln -sfn other symlink; echo linked+ >link2
		head -c 70M /dev/urandom >large; touch -d @1000000000 large; mkfifo pipe2; chmod 755 locked; : >sparse
		cd ..; tine sync work >/dev/null; same work app
		echo again >work/link1; chmod 600 work/large; echo again >work/edit; ln -sfn third work/symlink; echo linked >work/link1; tine sync work >/dev/null; same work app
		cp -a work copy; tine sync copy | sed s/$B/B/
		tine run $B -- sh -c 'cat app/link? | xargs; stat -c %Y app/large; test -d beside'`))
}

// After a loss of power, a file that the disk never got would pass for an edit or a removal.
func TestWhatACheckoutRemembersIsOnItsDiskFirst(t *testing.T) {
	require.Equal(t, "work work/d work/d/f work/gone\nwork work/d work/d/new work/d/new/g\n", inFork(t, `
		flushed() { strace -f -y -o trace -e trace=fsync tine "$@" >/dev/null; sed '/checkout.next/,$d' trace | grep -oP "<$PWD/\K[^>]*" | sort -u | xargs; }
		tine run $B -- sh -c 'mkdir d; echo f >d/f; echo >gone'
		flushed checkout $B work
		rm work/gone; mkdir work/d/new; echo g >work/d/new/g
		flushed sync work`))
}

func TestSyncOverwritesNothingThatChangedMeanwhile(t *testing.T) {
	for name, clash := range map[string][2]string{
		"both edit":            {"echo theirs >d/f", "echo ours >d/f"},
		"same size and time":   {"touch -r d/f t; echo BASE >d/f; touch -r t d/f", "echo ours >d/f"},
		"we remove an edit":    {"echo theirs >d/f", "rm d/f"},
		"we edit a removal":    {"rm d/f", "echo ours >d/f"},
		"we replace a removal": {"rm d/f", "ln -sf ours d/f"},
		"both create":          {"echo theirs >d/g", "echo ours >d/g"},
		"we chmod an edit":     {"echo theirs >d/f", "chmod 700 d/f"},
		"their directory went": {"rm -r d", "echo ours >d/g"},
		"it became a file":     {"rm -r d; echo theirs >d", "echo ours >d/g"},
		"they chmod a removal": {"chmod 700 d", "rm -r d"},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, "refused\nrefused\n", inFork(t, `
				tine run $B -- sh -c 'mkdir d; echo base >d/f'; tine checkout $B work
				tine run $B -- sh -ec '`+clash[0]+`'; (cd work; echo >other; `+clash[1]+`)
				tine run $B -- bash -c describe >before
				for _ in 1 2; do tine sync work 2>&1 | grep -q 'has changed since the checkout at \["d' && echo refused; done
				tine run $B -- bash -c describe | diff before -
				tine sync --overwrite work >/dev/null
				diff <(cd work; describe | grep -v 'd/f') <(tine run $B -- bash -c describe | grep -v '/t\b\|d/f')`))
		})
	}
}

func TestSyncLeavesOthersChangesAlone(t *testing.T) {
	require.Equal(t, "ours theirs same\nnot empty\n./d/theirs\n", inFork(t, `
		tine run $B -- sh -c 'mkdir d; for f in a b c d/f; do echo base >$f; done'; tine checkout $B work --state state
		tine run $B -- sh -c 'cp a t; mv t a; echo theirs >b; echo same >c; echo >d/theirs'
		echo ours >work/a; echo same >work/c; tine sync work --state state >/dev/null
		tine run $B -- cat a b c | xargs
		rm -r work/d; tine sync work --state state --overwrite 2>&1 | grep -o 'not empty'
		tine run $B -- find . -name theirs`))
}

func TestWhatACheckoutRefuses(t *testing.T) {
	require.Equal(t, "is not empty\nhas no directory\nis not a path\nkeeps for itself\nleft: 0\ncannot be written\nanother branch\nformat\n", inFork(t, `
		refused() { local why=$1; shift; ! "$@" 2>error; grep -q "$why" error && echo "$why" || cat error; }
		tine run $B -- mkdir -p d/.tine d/.a
		refused 'is not empty' tine checkout $B .
		refused 'has no directory' tine checkout $B work --path none
		refused 'is not a path' tine checkout $B work --path ../d
		refused 'keeps for itself' tine checkout $B work --path d
		echo left: $(ls -A work | wc -l)
		tine snapshot $B-s --from $B >/dev/null; tine checkout $B-s work; echo x >work/new
		refused 'cannot be written' tine sync work
		tine discard $B-s; tine fork $B-s --ttl 1m >/dev/null
		refused 'another branch' tine sync work
		printf '\xa1\x01\x04' >work/.tine/checkout
		refused format tine sync work`))
}

func TestRandomEditsLeaveTheBranchLikeTheDirectory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	path := func() string {
		return []string{"a", "b", "a.b", "a/a", "a/b", "b/a", "a/a/a", "a/b/a"}[random.IntN(8)]
	}
	text := "tine checkout $B work\n"
	for round := range 25 {
		text += "(cd work; set +e\n"
		for i := range 6 {
			edits := []string{"mkdir -p %[1]s", "echo %[3]d >>%[1]s", "echo %[3]d >%[1]s", "rm -rf %[1]s", "mv -T %[1]s %[2]s", "ln -sT x%[3]d %[1]s", "chmod g+w,o-r %[1]s", "ln -T %[1]s %[2]s"}
			text += fmt.Sprintf(edits[random.IntN(len(edits))]+"\n", path(), path(), 6*round+i)
		}
		text += ":) 2>/dev/null; tine sync work >/dev/null; same work\n"
	}
	require.Equal(t, "paths changed in B: 0\n", inFork(t, text+"tine sync work | sed s/$B/B/"))
}

// gateway ends TLS before a branch's S3 door, as a load balancer does. It is reached only through a proxy.
type gateway struct {
	env     []string
	commits atomic.Int64
	// committed, if set, is called between a commit and its reply.
	committed atomic.Pointer[func()]
}

func startGateway(t *testing.T, b client.Branch, dir string) *gateway {
	g, door := &gateway{}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: b.Doors.S3[0]})
	door.ModifyResponse = func(r *http.Response) error {
		if !strings.HasSuffix(r.Request.URL.Path, "/apply") {
			return nil
		}
		g.commits.Add(1)
		if committed := g.committed.Swap(nil); committed != nil {
			(*committed)()
			return io.ErrUnexpectedEOF
		}
		return nil
	}
	front := httptest.NewUnstartedServer(door)
	front.TLS = &tls.Config{}
	front.StartTLS()
	t.Cleanup(front.Close)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far, err := net.Dial("tcp", front.Listener.Addr().String())
		if err != nil || r.Method != http.MethodConnect {
			panic(http.ErrAbortHandler)
		}
		defer far.Close()
		near, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
		_, _ = io.Copy(far, near)
	}))
	t.Cleanup(proxy.Close)
	require.NoError(t, os.WriteFile(dir+"/ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: front.Certificate().Raw}), 0o644))
	g.env = []string{
		"PATH=" + dir + ":" + os.Getenv("PATH"), "HTTPS_PROXY=" + proxy.URL, "SSL_CERT_FILE=" + dir + "/ca.pem", "TINE_S3_DOORS=example.com:443", "TINE_TLS=true",
		"TINE_BRANCH=" + b.Name, "TINE_USER=" + b.Credentials.User, "TINE_SECRET=" + b.Credentials.Secret,
	}
	return g
}

func (g *gateway) command(t *testing.T, dir, text string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), "sh", "-ec", text)
	cmd.Dir, cmd.Env = dir, g.env
	return cmd
}

func TestAnyUserSyncsInOneCommitThroughAProxy(t *testing.T) {
	needRoot(t)
	b, dir := shared.Fork(t, "main"), publicDir(t)
	g := startGateway(t, b, dir)
	output(t, script(t, dir, b, `install -do 1500 work; tine run $B -- sh -c 'mkdir d; echo old >d/old; echo >shut; chmod 0 shut; chown -R 7:8 d; chmod 4755 d/old'`))
	require.Equal(t, "755\n", output(t, g.command(t, dir, asUser+`sh -ec 'tine checkout $TINE_BRANCH work; stat -c %a work/d/old
		head -c 80M /dev/urandom | split -a 3 -b 20K - work/d/; tine sync work >/dev/null'`)))
	require.EqualValues(t, 1, g.commits.Load())
	require.Equal(t, "7:8\n", output(t, script(t, dir, b, `tine run $B -- diff -r d $PWD/work/d; tine run $B -- stat -c %u:%g d/aaa`)))

	python := `PYTHONPATH=$0 python3 -c 'import tine; files = tine.Files.from_env(); files.write("new", files.read("d/old"))'`
	source, err := os.Getwd()
	require.NoError(t, err)
	output(t, g.command(t, dir, strings.Replace(python, "$0", source+"/../../python/src", 1)))
	require.Equal(t, "old\n", committed(t, b, "new"))

	require.Contains(t, cluster.Run(t, g.command(t, dir, "SSL_CERT_FILE= tine checkout $TINE_BRANCH untrusted")).Stderr, "certificate")
	require.Contains(t, cluster.Run(t, g.command(t, dir, "TINE_SECRET=wrong tine checkout $TINE_BRANCH denied")).Stderr, "wrong credentials")
}

func TestASyncWhoseReplyIsLost(t *testing.T) {
	b, dir := shared.Fork(t, "main"), publicDir(t)
	g := startGateway(t, b, dir)
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "reverted", []byte("base\n"), 0o644))
	g.committed.Store(new(func() {}))
	output(t, g.command(t, dir, "tine checkout $TINE_BRANCH work; echo 1 >work/edited; tine sync work"))
	require.EqualValues(t, 2, g.commits.Load())

	dying, started := g.command(t, dir, "cd work; echo 2 | tee edited reverted removed; exec tine sync ."), make(chan struct{})
	g.committed.Store(new(func() { <-started; _ = dying.Process.Kill() }))
	require.NoError(t, dying.Start())
	close(started)
	require.Error(t, dying.Wait())
	require.Equal(t, "2\n", committed(t, b, "removed"))
	output(t, g.command(t, dir, "cd work; echo 3 >edited; echo base >reverted; rm removed; tine sync ."))
	output(t, script(t, dir, b, describe+"same work"))
}

func TestMoreNamesThanOneCommitHolds(t *testing.T) {
	require.Equal(t, "--in-parts\n0\n100000\n100000\n", inFork(t, `
		tine checkout $B work; cd work; seq 100001 | xargs touch
		tine sync . 2>&1 | grep -o -- --in-parts; tine run $B -- ls | wc -l
		rm 100001; for f in *; do echo >$f; done; tine sync . | grep -o '[0-9]*$'
		find . -maxdepth 1 -type f -delete; tine sync --in-parts . | grep -o '[0-9]*$'; same .`))
}

func TestARenamedDirectoryTakesNothingUnseenAlong(t *testing.T) {
	require.Equal(t, "not empty\n./d/deep/theirs\nsame\n", inFork(t, `
		tine run $B -- sh -c 'mkdir -p d/deep; echo >d/deep/f; stat -c %i d d/deep/f' >numbers; tine checkout $B work
		tine run $B -- touch d/deep/theirs; mv work/d work/e
		tine sync work --overwrite 2>&1 | grep -o 'not empty'
		tine run $B -- find . -name theirs -print -delete
		tine sync work >/dev/null; tine run $B -- stat -c %i e e/deep/f | cmp numbers && echo same`))
}

func TestAFileThatWasOnlyTouchedGivesWay(t *testing.T) {
	require.Equal(t, "theirs\n", inFork(t, `
		tine run $B -- sh -c 'echo base >f'; tine checkout $B work
		tine run $B -- sh -c 'echo theirs >f'; touch work/f; tine sync work >/dev/null; tine run $B -- cat f`))
}

func TestASyncAfterARebaseLeavesOthersChangesAlone(t *testing.T) {
	require.Equal(t, "paths changed in B: 0\n", inFork(t, `
		tine checkout $B work; echo >work/f; tine sync work >/dev/null
		tine run $B -- rm f; tine rebase $B >/dev/null; tine sync --reapply work | sed s/$B/B/; tine run $B -- test ! -e f`))
}

func TestACheckoutThatIsCopiedAwayFromItsState(t *testing.T) {
	require.Equal(t, "0\n0\n--moved\n1\n", inFork(t, `
		changed() { tine sync --state state "$@" | grep -o '[0-9]*$'; }
		tine run $B -- sh -c 'echo a >a; echo b >b'; tine checkout $B work --state state
		mv work renamed; changed renamed; cp -r renamed copy; changed copy
		cp -a copy edited; rm edited/a; changed edited 2>&1 | grep -o -- --moved; changed edited --moved; same edited`))
}
