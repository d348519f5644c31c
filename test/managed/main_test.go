// Package managed_test checks a main that is run as a database service runs it, on one cluster whose databases fail over.
package managed_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

const patience, poll = time.Minute, time.Millisecond

var shared *cluster.Cluster

func TestMain(m *testing.M) {
	cluster.Main(m, cluster.Options{Faults: true, Failover: true, RowHosts: 1, Flags: []string{"--managed", "--postgres-set=wal_level=logical"}}, &shared)
}

var names atomic.Int64

// unique returns a name that no other test uses.
func unique(prefix string) string { return fmt.Sprint(prefix, names.Add(1)) }

// query runs statements on a new connection, and returns the first value of each row.
func query(ctx context.Context, url, statements string) (string, error) {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	results, err := conn.PgConn().Exec(ctx, statements).ReadAll()
	var values []string
	for _, result := range results {
		for _, row := range result.Rows {
			values = append(values, string(row[0]))
		}
	}
	return strings.Join(values, " "), err
}

func sql(t *testing.T, b client.Branch, statements string) string {
	t.Helper()
	values, err := query(t.Context(), b.FailoverDatabaseURL(), statements)
	require.NoError(t, err, statements)
	return values
}

// write appends a row to the table with that name, and sets the file and the object.
func write(t *testing.T, b client.Branch, name, value string) {
	t.Helper()
	sql(t, b, fmt.Sprintf("INSERT INTO %s VALUES ('%s')", name, value))
	require.NoError(t, client.OpenFiles(b.Doors, b.Credentials).WriteFile(t.Context(), name, []byte(value), 0o644))
	_, err := cluster.S3(b).PutObject(t.Context(), &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: &name, Body: strings.NewReader(value)})
	require.NoError(t, err)
}

// read returns the rows, and then the file and the object, that write wrote.
func read(t *testing.T, b client.Branch, name string) string {
	t.Helper()
	rows := sql(t, b, fmt.Sprintf("SELECT v FROM %s ORDER BY v DESC", name))
	file, err := client.OpenFiles(b.Doors, b.Credentials).ReadFile(t.Context(), name)
	require.NoError(t, err)
	object, err := cluster.S3(b).GetObject(t.Context(), &s3.GetObjectInput{Bucket: &b.Doors.Bucket, Key: &name})
	require.NoError(t, err)
	defer object.Body.Close()
	body, err := io.ReadAll(object.Body)
	require.NoError(t, err)
	return fmt.Sprintf("%s, %s, %s", rows, file, body)
}
