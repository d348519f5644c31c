package upgrade_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func run(t *testing.T, b client.Branch, sql string) {
	_, err := cluster.SQL(t, b).Exec(t.Context(), sql)
	require.NoError(t, err, b.Name)
}

func texts(t *testing.T, conn *pgx.Conn, sql string) []string {
	rows, _ := conn.Query(t.Context(), sql)
	values, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err, sql)
	return values
}

// change writes all three stores. Changes with one number conflict, and others do not.
func change(t *testing.T, b client.Branch, n int) {
	name := fmt.Sprint("note", n)
	run(t, b, fmt.Sprintf(`UPDATE users SET mood = 'cross' WHERE id = %[1]d; DELETE FROM orders WHERE id = %[1]d;
		INSERT INTO orders (user_id, total) VALUES (%[1]d, 100); INSERT INTO log VALUES ('%[2]s')`, n, name))
	store(t, b, name, b.Name)
}

// price sets an item's in all three stores.
func price(t *testing.T, b client.Branch, item, value string) {
	_, err := cluster.SQL(t, b).Exec(t.Context(), `INSERT INTO prices VALUES ($1, $2) ON CONFLICT (item) DO UPDATE SET price = $2`, item, value)
	require.NoError(t, err)
	store(t, b, "price-"+item, value)
}

// store writes a file and an object.
func store(t *testing.T, b client.Branch, name, value string) {
	files := client.OpenFiles(b.Doors, b.Credentials)
	require.NoError(t, files.WriteFile(t.Context(), name, []byte(value), 0o644))
	_, err := cluster.S3(b).PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &b.Doors.Bucket, Key: &name, Body: strings.NewReader(value), ContentType: aws.String("text/plain"), Metadata: map[string]string{"by": b.Name},
	})
	require.NoError(t, err)
}

func merge(t *testing.T, c *cluster.Cluster, from, into string) {
	land(t, c, api.MergeRequest{Branch: from, Into: into})
}

func land(t *testing.T, c *cluster.Cluster, request api.MergeRequest) uint64 {
	reply, err := c.Client.Merge(t.Context(), request)
	require.NoError(t, err)
	require.True(t, reply.Landed, "%s: %+v", request.Branch, reply.Conflicts)
	return reply.ID
}

// show writes out all that a client can see of every branch.
func show(t *testing.T, c *cluster.Cluster) string {
	var out strings.Builder
	branches, err := c.Client.ListAll(t.Context(), nil)
	require.NoError(t, err)
	for _, listed := range branches {
		b := c.Branch(t, listed.Name)
		fmt.Fprintln(&out, "==", b.Name, b.ID, b.Parent, b.Depth, b.Snapshot, b.Labels, "{"+b.Credentials.User, b.Credentials.Secret+"}")
		b.Credentials.SQLUser = "" // the login that earlier releases gave out must still open main
		conn := cluster.SQL(t, b)
		for _, table := range texts(t, conn, `SELECT table_name::text FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1`) {
			fmt.Fprintln(&out, "table", table, texts(t, conn, `SELECT t::text FROM `+table+` t ORDER BY 1`))
		}
		files := client.OpenFiles(b.Doors, b.Credentials)
		showTree(t, &out, files, "")
		showBucket(t, &out, b)
		if b.Name != "main" {
			diff, err := c.Client.Diff(t.Context(), api.DiffRequest{Branch: b.Name})
			require.NoError(t, err)
			fmt.Fprintln(&out, "diff", diff.Against, diff.Counts)
		}
	}
	return out.String()
}

func showTree(t *testing.T, out io.Writer, files *client.Files, dir string) {
	entries, err := files.ReadDir(t.Context(), dir)
	require.NoError(t, err)
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		fmt.Fprintf(out, "file %q %v %d ", name, entry.Mode(), entry.ModTime().UnixNano())
		switch {
		case entry.IsDir():
			fmt.Fprintln(out)
			showTree(t, out, files, name)
		case entry.Mode()&fs.ModeSymlink != 0:
			target, err := files.Readlink(t.Context(), name)
			require.NoError(t, err)
			fmt.Fprintln(out, target)
		default:
			data, err := files.ReadFile(t.Context(), name)
			require.NoError(t, err)
			fmt.Fprintf(out, "%.6x\n", sha256.Sum256(data))
		}
	}
}

func showBucket(t *testing.T, out io.Writer, b client.Branch) {
	objects := cluster.S3(b)
	listing, err := objects.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &b.Doors.Bucket})
	require.NoError(t, err)
	for _, listed := range listing.Contents {
		object, err := objects.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &b.Doors.Bucket, Key: listed.Key})
		require.NoError(t, err)
		data, err := io.ReadAll(object.Body)
		require.NoError(t, err)
		require.NoError(t, object.Body.Close())
		fmt.Fprintf(out, "object %s %s %s %v %d %.6x\n", *listed.Key, *object.ETag, *object.ContentType, object.Metadata, object.LastModified.Unix(), sha256.Sum256(data))
	}
}
