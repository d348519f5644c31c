package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

// Three nodes share a real directory, and keep their objects on stand-ins.
func TestOnThreeNodes(t *testing.T) {
	s := &site{TB: t, tree: t.TempDir()}
	for i := range 20 {
		s.writeFile(fmt.Sprint("src/", i), "original")
	}
	ctx, originals := t.Context(), s.files(s.tree)
	c := cluster.Start(t, cluster.Options{Faults: true, Flags: []string{"--node-flag=--files=" + s.tree}})
	s.bin, s.client, s.database = c.Bin, c.Client, c.Plan.DatabaseURL()
	s.sql("CREATE TABLE orders (id serial PRIMARY KEY, item text); INSERT INTO orders (item) VALUES ('tea')")
	fork := c.Fork(t, "main")

	// The node that is writing back dies, and another finishes.
	for i, point := range []string{"attach.preserved", "attach.written"} {
		reached := c.Arm(t, point, "kill")
		name := fmt.Sprint("src/", i)
		require.NoError(t, s.tineFiles("main").WriteFile(ctx, name, []byte("rewritten"), 0o644))
		s.await(point, func() bool {
			status := s.status()
			return reached() && len(status.Plain) == 1 && status.Plain[0].Pending+status.Plain[0].Diverged == 0
		})
		require.Contains(t, s.files(s.tree)[name], "rewritten")
	}
	for _, node := range c.Plan.NodeNames() { // an S3 client has only one of them
		c.Up(t, node)
	}

	large := strings.Repeat("large ", 2<<20)
	_, err := cluster.SQL(t, fork).Exec(ctx, "INSERT INTO orders (item) VALUES ('pot')")
	require.NoError(t, err)
	require.NoError(t, client.OpenFiles(fork.Doors, fork.Credentials).WriteFile(ctx, "large", []byte(large), 0o600))
	put := func(key, text string) {
		_, err := cluster.S3(fork).PutObject(ctx, &s3.PutObjectInput{Bucket: &fork.Doors.Bucket, Key: aws.String(key), Body: strings.NewReader(text)})
		require.NoError(t, err)
	}
	objects := map[string]string{"a/b/c": large, "a/b.txt": "1", "a/b/d": "", "z": "2"}
	for key, text := range objects {
		put(key, text)
	}
	put("folder/", "")

	out := filepath.Join(t.TempDir(), "out")
	c.Tine(t, "export", fork.Name, out)
	requireChanges(t, originals, s.files(out+"/files"), map[string]string{"large": large})
	for key, want := range objects {
		text, err := os.ReadFile(filepath.Join(out, "objects", key))
		require.NoError(t, err)
		require.True(t, want == string(text), key)
	}
	require.DirExists(t, out+"/objects/folder")
	s.sql("CREATE DATABASE exported")
	rows := s.run("psql", "-qAtX", "-v", "ON_ERROR_STOP=1", s.database, "-c", `\c exported`, "-o", os.DevNull, "-f", out+"/database.sql",
		"-c", `\o`, "-c", "INSERT INTO public.orders (item) VALUES ('cup')", "-c", "SELECT item FROM public.orders ORDER BY id")
	require.Equal(t, "tea\npot\ncup\n", rows)

	refused := func(args ...string) string { return cluster.Run(t, c.Command(t, args...)).Stderr }
	require.Contains(t, refused("export", fork.Name, out), "is not empty")
	put("../escape", "3")
	require.Contains(t, refused("export", fork.Name, out+"/../again"), "not every key can be a path")
	require.NoFileExists(t, out+"/../again/escape")
	require.NoFileExists(t, out+"/../again/database.sql")
	require.Contains(t, refused("detach", "--discard"), "tine export")
	branches, err := c.Client.ListAll(ctx, nil)
	require.NoError(t, err)
	require.Len(t, branches, 2, "an export left its snapshot")
	require.Equal(t, api.Attached, s.status().Attachment)
}
