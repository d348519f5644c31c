package rowstore

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

var (
	serverURL string
	databases atomic.Int64
)

func TestMain(m *testing.M) { postgrestest.Main(m, nil, &serverURL) }

// newDatabase returns the URL of an empty database on the shared server.
func newDatabase(t testing.TB) string {
	name := fmt.Sprint("test", databases.Add(1))
	_, err := connect(t, serverURL).Exec(t.Context(), "CREATE DATABASE "+name)
	require.NoError(t, err)
	address, err := url.Parse(serverURL)
	require.NoError(t, err)
	address.Path = name
	return address.String()
}

func connect(t testing.TB, address string) *pgx.Conn {
	conn, err := pgx.Connect(t.Context(), address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

func open(t testing.TB, address string) *Store {
	store, err := Open(t.Context(), Config{URL: address})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func awkwardSchema(t testing.TB) string {
	text, err := os.ReadFile("testdata/awkward.sql")
	require.NoError(t, err)
	return string(text)
}
