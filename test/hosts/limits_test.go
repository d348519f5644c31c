package hosts_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

func TestLimitsGoWithABranchToAnotherHost(t *testing.T) {
	main := newSite(t, shared, notes)
	forks, err := shared.Client.Branches(t.Context(), api.ForkRequest{Host: "host1", MaxBytes: 4 << 20})
	require.NoError(t, err)
	limited, err := forks[0].Limit(api.Scope{ReadOnly: true})
	require.NoError(t, err)
	writer, reader := main.adopt(forks[0]), main.adopt(limited)
	for range 2 {
		_, err = reader.try("DELETE FROM notes")
		require.ErrorContains(t, err, "25006")
		_, err = writer.try("INSERT INTO notes SELECT k, repeat('x', 1000) FROM generate_series(10, 30000) k")
		require.ErrorContains(t, err, "53400")
		writer.leave()
	}
}
