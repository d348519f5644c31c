package rowstore

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestEachLoginReadsThePasswordFile(t *testing.T) {
	t.Parallel()
	address, err := url.Parse(newDatabase(t))
	require.NoError(t, err)
	user, other := "rotated_"+address.Path[1:], "other_"+address.Path[1:]
	superuser, file := connect(t, serverURL), filepath.Join(t.TempDir(), "passwords")
	sql := func(text string) {
		_, err := superuser.Exec(t.Context(), text)
		require.NoError(t, err)
	}
	remember := func(password string) { require.NoError(t, os.WriteFile(file, []byte("*:*:*:*:"+password), 0o600)) }
	logIn := func(config *pgx.ConnConfig) error {
		conn, err := pgx.ConnectConfig(t.Context(), config)
		if err != nil {
			return err
		}
		return conn.Close(t.Context())
	}
	sql("CREATE ROLE " + user + " SUPERUSER LOGIN PASSWORD 'first'; CREATE ROLE " + other + " LOGIN PASSWORD 'own'")
	remember("first")
	address.User, address.RawQuery = url.User(user), address.RawQuery+"&passfile="+url.QueryEscape(file)
	store := open(t, address.String())
	require.NoError(t, store.Pool().Ping(t.Context()))

	sql("ALTER ROLE " + user + " PASSWORD 'second'")
	require.False(t, store.Reaches(t.Context()))
	remember("second")
	require.True(t, store.Reaches(t.Context()))
	for _, pool := range store.pools() {
		require.NoError(t, pool.Ping(t.Context()))
	}
	require.NoError(t, logIn(store.Config()))

	own := store.Config()
	own.User, own.Password = other, "own"
	require.NoError(t, logIn(own), "another role keeps its password")

	remember("wrong")
	address.User = url.UserPassword(user, "second")
	require.NoError(t, open(t, address.String()).Pool().Ping(t.Context()), "the URL's password comes first")
}
