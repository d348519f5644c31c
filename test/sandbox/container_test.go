package sandbox_test

import (
	"bufio"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// recipe returns the first block of code under a heading of the manual.
func recipe(t *testing.T, heading string) string {
	manual, err := os.ReadFile("../../docs/sandboxes.md")
	require.NoError(t, err)
	found := regexp.MustCompile("(?s)# " + heading + "\n.*?```\\w+\n(.*?)```").FindSubmatch(manual)
	require.NotNil(t, found, heading)
	return string(found[1])
}

// rollout writes to each store, and shows what it has beside them.
const rollout = `set -eu
id -u; grep CapEff /proc/self/status; tail -n +3 /proc/net/dev | cut -d: -f1 | xargs; ls /dev/fuse 2>/dev/null || echo no device
echo "${TINE_TOKEN-no token}"
echo file >made
psql -Xqc 'CREATE TABLE made AS SELECT 1 AS n'
curl -fsS --aws-sigv4 "aws:amz:$AWS_REGION:s3" -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
	-X PUT -H 'Content-Type: text/plain' -d object "$AWS_ENDPOINT_URL/$TINE_BUCKET/made"
. /run/tine/env
echo "$PGHOST"; psql -XAtc 'TABLE made'; env -i /usr/bin/psql -XAtc 'TABLE made' "$DATABASE_URL"
touch /run/tine/more 2>/dev/null || echo closed
exit 7`

func TestTheRecipeForBubblewrap(t *testing.T) {
	needRoot(t)
	b, dir := shared.Fork(t, "main"), publicDir(t)
	box := filepath.Join(dir, strings.Repeat("long", 30)) // more than a socket's address holds
	cmd := script(t, dir, b, strings.NewReplacer("/srv/try", box, " try ", " $B ", "make test", `sh -c "$ROLLOUT"`).Replace(recipe(t, "bubblewrap")))
	cmd.Env = append(cmd.Env, "ROLLOUT="+rollout)
	want := "1500\nCapEff:\t0000000000000000\nlo\nno device\nno token\n/run/tine\n1\n1\nclosed\n"
	require.Equal(t, cluster.Result{Stdout: want, Status: 7}, cluster.Run(t, cmd))

	require.Equal(t, "file\n", committed(t, b, "made"))
	_, err := cluster.S3(b).HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &b.Doors.Bucket, Key: new("made")})
	require.NoError(t, err)
	left, err := os.ReadDir(box)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestASandboxLastsUntilItIsInterrupted(t *testing.T) {
	b, dir := shared.Fork(t, "main"), t.TempDir()
	cmd := shared.Command(t, "sandbox", b.Name, dir)
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	line, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, dir+" is ready\n", line)

	require.Contains(t, cluster.Run(t, shared.Command(t, "sandbox", b.Name, dir)).Stderr, "not empty")
	other := t.TempDir()
	require.Contains(t, cluster.Run(t, shared.Command(t, "sandbox", b.Name, other)).Stderr, "owns the branch's files")
	require.NoDirExists(t, other+"/tree")

	require.NoError(t, os.WriteFile(dir+"/tree/f", []byte("late"), 0o644))
	require.NoError(t, cmd.Process.Signal(syscall.SIGTERM))
	require.NoError(t, cmd.Wait())
	require.Equal(t, "late", committed(t, b, "f"))
	require.NoFileExists(t, dir+"/env")
}
