package rowstore

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestLoginsShareWhatThePasswordCommandPrints(t *testing.T) {
	address, err := url.Parse(newDatabase(t))
	require.NoError(t, err)
	user, dir := "token_"+address.Path[1:], t.TempDir()
	superuser := connect(t, serverURL)
	issue := func(verb, token string) {
		_, err := superuser.Exec(t.Context(), verb+" ROLE "+user+" SUPERUSER LOGIN PASSWORD '"+token+"'")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, user), []byte(token+"\n"), 0o600))
	}
	issue("CREATE", "first $token")
	address.User = url.User(user)
	t.Setenv(passwordCommand, `cd '`+dir+`' && echo "$PGHOST:$PGPORT" >>asked && cat "$PGUSER"`)
	store := open(t, address.String())
	for _, pool := range store.pools() {
		require.NoError(t, pool.Ping(t.Context()))
	}
	asked, err := os.ReadFile(filepath.Join(dir, "asked"))
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(string(asked), address.Host+"\n"))
	require.Less(t, strings.Count(string(asked), "\n"), len(store.pools())/2)

	issue("ALTER", "second")
	for key := range tokens.Keys() {
		tokens.SetRefreshableAfter(key, time.Nanosecond)
	}
	require.Eventually(t, func() bool { return store.Reaches(t.Context()) }, time.Minute, 10*time.Millisecond)

	t.Setenv(passwordCommand, "echo no credentials >&2; exit 3")
	require.ErrorContains(t, open(t, address.String()).Pool().Ping(t.Context()), "TINE_PASSWORD_COMMAND: exit status 3: no credentials")
}
