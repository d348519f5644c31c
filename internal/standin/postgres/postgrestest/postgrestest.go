// Package postgrestest gives tests a real PostgreSQL of their own.
package postgrestest

import (
	"context"
	"crypto/rand"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/freeport"
	"github.com/tinedb/tine/internal/standin/postgres"
)

// Start runs a server until the test ends, and returns the URL of the manual's login.
// $TINE_POSTGRES_BIN picks the version.
func Start(t testing.TB) string { return StartWith(t, nil) }

// StartWith is Start with server settings.
func StartWith(t testing.TB, settings map[string]string) string {
	t.Helper()
	dir := t.TempDir()
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	defer log.Close()

	config, err := Config(filepath.Join(dir, "postgres"))
	require.NoError(t, err)
	config.Log = log
	maps.Copy(config.Settings, settings)
	server, err := postgres.Start(t.Context(), config)
	if err != nil {
		said, _ := os.ReadFile(log.Name())
		t.Fatalf("%v\n%s", err, said)
	}
	t.Cleanup(server.Crash)
	return config.URL()
}

// Config describes a small server on a free port that does not wait for its
// disk. It is for tests that call postgres.Start themselves: to share a server
// from TestMain, or to restart one.
func Config(dir string) (postgres.Config, error) {
	address, err := freeport.Address()
	return postgres.Config{
		Dir:      dir,
		Listen:   address,
		User:     postgres.Login,
		Password: rand.Text(),
		Settings: map[string]string{"fsync": "off", "shared_buffers": "128MB"},
	}, err
}

// Main runs a package's tests against one server, and puts the URL of the manual's login in url.
func Main(m *testing.M, settings map[string]string, url *string) {
	dir, err := os.MkdirTemp("", "postgrestest")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	config, err := Config(filepath.Join(dir, "postgres"))
	if err != nil {
		panic(err)
	}
	maps.Copy(config.Settings, settings)
	server, err := postgres.Start(context.Background(), config)
	if err != nil {
		panic(err)
	}
	defer server.Crash()
	*url = config.URL()
	m.Run()
}
