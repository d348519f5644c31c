package attach_test

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func TestDetachLosesNoAcknowledgedWrite(t *testing.T) {
	s := newSite(t)
	s.sql("CREATE TABLE orders (id int PRIMARY KEY)")
	s.startNode()
	s.run(s.bin, "fork", "rollout")
	ctx, main, rollout := t.Context(), s.branch("main"), s.branch("rollout")
	conn := cluster.SQL(t, rollout)
	exec := func(sql string) error { _, err := conn.Exec(ctx, sql); return err }
	writeFile := func(b client.Branch, name string) error {
		return client.OpenFiles(b.Doors, b.Credentials).WriteFile(ctx, name, []byte("text"), 0o644)
	}
	putObject := func(b client.Branch, key string) error {
		_, err := cluster.S3(b).PutObject(ctx, &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: &key, Body: strings.NewReader("text")})
		return err
	}

	require.NoError(t, exec("BEGIN; INSERT INTO orders VALUES (1)"))
	require.Contains(t, s.refused("detach"), "still writing in rollout")
	require.NoError(t, exec("COMMIT"))
	require.Contains(t, s.refused("detach"), "would be lost in rollout")

	// A refusal leaves everything usable.
	require.NoError(t, exec("INSERT INTO orders VALUES (2)"))
	for name, b := range map[string]client.Branch{"forked": rollout, "direct": main} {
		require.NoError(t, writeFile(b, name))
		require.NoError(t, putObject(b, name))
	}
	s.run(s.bin, "fork", "child", "--from", "rollout")
	s.run(s.bin, "discard", "child")
	s.run(s.bin, "merge", "rollout")
	s.run(s.bin, "fork", "late")
	late := s.branch("late")
	conn = cluster.SQL(t, late)
	require.NoError(t, exec("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM orders"))

	checked, release := s.stallAt("attach.checked")
	detached := make(chan error, 1)
	go func() {
		_, err := s.client.Detach(ctx, api.DetachRequest{})
		detached <- err
	}()
	s.await("the check", func() bool { return checked() || len(detached) > 0 })
	assert.Error(t, exec("INSERT INTO orders VALUES (3); COMMIT"))
	for _, b := range []client.Branch{late, main} {
		assert.Error(t, writeFile(b, "lost"), b.Name)
		assert.Error(t, putObject(b, "lost"), b.Name)
		assert.Contains(t, s.refused("fork", "--from", b.Name), "detached")
	}
	release()
	require.NoError(t, <-detached)

	require.Equal(t, "1\n2", s.sql("SELECT id FROM orders ORDER BY id"))
	require.Len(t, s.files(s.tree), 2)
	require.Len(t, s.objects(s.s3, s.bucket.Bucket), 2)
}
