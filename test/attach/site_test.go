// Package attach_test puts Tine on a populated database, a real directory and a real S3 server, and takes it off again.
package attach_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/base/freeport"
	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
	"github.com/tinedb/tine/test/cluster"
)

const (
	token    = "the admin token of a test"
	patience = 2 * time.Minute
)

// site is a team's three stores, and the config of one node in front of them.
type site struct {
	testing.TB
	bin, config, faults string
	database, tree      string
	bucket              drivers.S3Config
	s3                  *s3.Client
	url                 string
	client              *client.Client
}

func newSite(t testing.TB) *site {
	bin, err := cluster.Build(true)
	require.NoError(t, err)
	dir := t.TempDir()
	s := &site{TB: t, bin: bin, config: filepath.Join(dir, "tine.toml"), faults: t.TempDir(), tree: t.TempDir()}
	s.database = postgrestest.Start(t)
	s.bucket, s.s3 = blobtest.Seaweed(t)

	config := fmt.Sprintf("name = 'one'\ndir = %q\ntoken = %q\ndatabase = %q\nfiles = %q\nobjects = 's3://%s?endpoint=%s'\n[listen]\n",
		filepath.Join(dir, "node"), token, s.database, s.tree, s.bucket.Bucket, s.bucket.Endpoint)
	for _, door := range []string{"peer", "sql", "s3", "file", "control"} {
		address, err := freeport.Address()
		require.NoError(t, err)
		config, s.url = config+fmt.Sprintf("%s = %q\n", door, address), "http://"+address
	}
	require.NoError(t, os.WriteFile(s.config, []byte(config), 0o600))
	s.client, err = client.New(client.Config{URL: s.url, Token: token, RetryFor: patience})
	require.NoError(t, err)
	return s
}

func (s *site) command(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.Context(), name, args...)
	cmd.Env = append(os.Environ(), "TINE_URL="+s.url, "TINE_TOKEN="+token, "TINE_FAULT_DIR="+s.faults,
		"PATH="+filepath.Dir(s.bin)+":"+os.Getenv("PATH"), "PYTHONPATH=../../python/src", "PYTHONDONTWRITEBYTECODE=1",
		"AWS_ACCESS_KEY_ID="+s.bucket.AccessKey, "AWS_SECRET_ACCESS_KEY="+s.bucket.Secret, "AWS_EC2_METADATA_DISABLED=true")
	return cmd
}

func (s *site) run(name string, args ...string) string {
	s.Helper()
	result := cluster.Run(s, s.command(name, args...))
	require.Zero(s, result.Status, "%s %q: %s%s", name, args, result.Stdout, result.Stderr)
	return result.Stdout
}

func (s *site) refused(args ...string) string {
	s.Helper()
	result := cluster.Run(s, s.command(s.bin, args...))
	require.Equal(s, 1, result.Status, "%q: %s%s", args, result.Stdout, result.Stderr)
	return result.Stderr
}

func (s *site) sql(statement string) string {
	return strings.TrimSpace(s.run("psql", "-qAtX", "-v", "ON_ERROR_STOP=1", "-c", statement, s.database))
}

func (s *site) killAt(point string) {
	require.NoError(s, os.Symlink("kill", filepath.Join(s.faults, point)))
}

// stallAt keeps the node at a fault point until release is called.
func (s *site) stallAt(point string) (reached func() bool, release func()) {
	link := filepath.Join(s.faults, point)
	require.NoError(s, os.WriteFile(link+".held", nil, 0o600))
	require.NoError(s, os.Symlink("hold", link))
	return func() bool { _, err := os.Lstat(link); return err != nil }, func() { require.NoError(s, os.Remove(link+".held")) }
}

func (s *site) startNode() *child.Process {
	cmd := s.command(s.bin, "node", "--config", s.config)
	var log bytes.Buffer
	cmd.Stderr = &log
	node, err := child.Start(cmd, syscall.SIGKILL)
	require.NoError(s, err)
	s.Cleanup(func() {
		node.Stop(syscall.SIGKILL, patience)
		if s.Failed() {
			s.Log(log.String())
		}
	})
	s.status()
	return node
}

func (s *site) status() api.Status {
	status, err := s.client.Status(s.Context())
	require.NoError(s, err)
	return status
}

func (s *site) await(what string, done func() bool) {
	s.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		require.True(s, time.Now().Before(deadline), "still waiting for %s", what)
	}
}

func (s *site) branch(name string) client.Branch {
	b, err := s.client.Branch(s.Context(), name)
	require.NoError(s, err)
	return b
}

func (s *site) writeFile(name, text string) {
	path := filepath.Join(s.tree, name)
	require.NoError(s, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(s, os.WriteFile(path, []byte(text), 0o644))
}

func (s *site) put(through *s3.Client, key, text string) {
	_, err := through.PutObject(s.Context(), &s3.PutObjectInput{
		Bucket: &s.bucket.Bucket, Key: &key, Body: strings.NewReader(text),
		ContentType: aws.String("text/x-test"), Metadata: map[string]string{"owner": "team"},
	})
	require.NoError(s, err)
}

// objects describes a bucket: each object's headers and contents, by key.
func (s *site) objects(through *s3.Client, bucket string) map[string]string {
	found := map[string]string{}
	for pages := s3.NewListObjectsV2Paginator(through, &s3.ListObjectsV2Input{Bucket: &bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(s.Context())
		require.NoError(s, err)
		for _, object := range page.Contents {
			out, err := through.GetObject(s.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: object.Key})
			require.NoError(s, err)
			text, err := io.ReadAll(out.Body)
			require.NoError(s, err)
			found[*object.Key] = fmt.Sprint(aws.ToString(out.ContentType), out.Metadata, string(text))
		}
	}
	return found
}

// files describes a tree: each path's mode, and a file's time and contents or a link's target.
func (s *site) files(root string) map[string]string {
	found := map[string]string{}
	require.NoError(s, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == root {
			return err
		}
		text, _ := os.Readlink(path)
		if info.Mode().IsRegular() {
			contents, err := os.ReadFile(path)
			require.NoError(s, err)
			text = fmt.Sprint(info.ModTime().UnixNano(), " ", string(contents))
		}
		found[path[len(root)+1:]] = fmt.Sprint(info.Mode(), " ", text)
		return nil
	}))
	return found
}

var dumpKey = regexp.MustCompile(`(?m)^\\(un)?restrict .*$`)

// dump describes the whole server: its roles, its databases and all that is in them.
func (s *site) dump(args ...string) string {
	server := s.sql("SELECT rolname FROM pg_roles UNION ALL SELECT datname FROM pg_database ORDER BY 1")
	return server + dumpKey.ReplaceAllString(s.run("pg_dump", append(args, s.database)...), "")
}
