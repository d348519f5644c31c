package realdb_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

func TestOnlyCredentialsThatMayWriteOpenARealDatabase(t *testing.T) {
	b := withDatabase(t)
	reader, err := b.Limit(api.Scope{ReadOnly: true})
	require.NoError(t, err)
	require.Equal(t, "28000", loginCode(t, reader, "test"))

	part, err := b.Limit(api.Scope{Path: "a/path/that/makes/the/name/longer/than/an/identifier"})
	require.NoError(t, err)
	for _, database := range []string{"test", b.Doors.Database} {
		once(t, part, database, fmt.Sprintf("SET ROLE '%s'; CREATE TABLE mine (k int PRIMARY KEY); GRANT ALL ON mine TO %[1]s", part.Credentials.User))
	}
}

func TestMaxBytesHoldsOnARowHostAndInRealDatabases(t *testing.T) {
	b := forkIn(t, shared, api.ForkRequest{Host: "host1", RealDatabases: new(true), MaxBytes: 1 << 20})
	once(t, b, b.Doors.Database, "CREATE TABLE filled (k int PRIMARY KEY)")
	_, err := open(t, b, b.Doors.Database).Exec(t.Context(), "INSERT INTO filled SELECT generate_series(1, 100000)")
	require.Equal(t, "53400", codeOf(err))
	once(t, b, "postgres", "CREATE DATABASE test")
	require.Equal(t, "53400", loginCode(t, b, "test"))
}
