package sql

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// TestStoredAliases is a script of TestScripts, but for its end: a fork cannot read every column, so only main is compared.
func TestStoredAliases(t *testing.T) {
	text, err := os.ReadFile("testdata/stored_aliases.sql")
	require.NoError(t, err)
	setup, body, _ := strings.Cut(string(text), "-- fork\n")
	r := &run{t: t, plainURL: prepare(t, setup)}
	r.branch = shared.Fork(t, "main")
	for _, statement := range sqltext.Split(nil, body, false) {
		r.step(statement)
	}
	r.hangUp(&r.plain, &r.tine)

	reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: r.branch.Name})
	require.NoError(t, err)
	require.Empty(t, reply.Conflicts)
	agreeOnEverything(t, r.plainURL, shared.Plan.DatabaseURL())
}
