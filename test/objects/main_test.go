// Package objects_test runs stock S3 clients, with their default settings, against a real cluster.
package objects_test

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

func TestMain(m *testing.M) { cluster.Main(m, cluster.Options{}, &shared) }

// run runs a program in a branch, with none of this user's own settings.
func run(t *testing.T, b client.Branch, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = append(cluster.Env(b), "HOME="+t.TempDir(), "AWS_CONFIG_FILE=/dev/null", "RCLONE_CONFIG=/dev/null", "BUCKET="+b.Doors.Bucket)
	result := cluster.Run(t, cmd)
	require.Zero(t, result.Status, "%s %q: %s%s", program, args, result.Stdout, result.Stderr)
	return result.Stdout
}

func put(t testing.TB, b client.Branch, key string, contents []byte) {
	t.Helper()
	_, err := cluster.S3(b).PutObject(t.Context(), &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: &key, Body: bytes.NewReader(contents)})
	require.NoError(t, err)
}

func requireObject(t testing.TB, b client.Branch, key string, want []byte) {
	t.Helper()
	out, err := cluster.S3(b).GetObject(t.Context(), &s3.GetObjectInput{Bucket: &b.Doors.Bucket, Key: &key})
	require.NoError(t, err)
	defer out.Body.Close()
	got, err := io.ReadAll(out.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got), "the contents of %q", key)
}

// walk calls fn for each file under dir that is not removed meanwhile.
func walk(t testing.TB, dir string, fn func(path string, size int64)) {
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(filepath.Join(dir, path)); err == nil && !info.IsDir() {
			fn(path, info.Size())
		}
		return nil
	}))
}
