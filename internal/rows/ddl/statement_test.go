package ddl

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Partitions would be computed again by their parent's expression, which ONLY keeps from them.
func TestAnExpressionCannotBeSetOnOnlyAParent(t *testing.T) {
	_, err := parse(`ALTER TABLE ONLY t ALTER c SET EXPRESSION AS (a * 2)`, nil, false)
	require.ErrorContains(t, err, "0A000")
	_, err = parse(`ALTER TABLE t ALTER c SET EXPRESSION AS (a * 2)`, nil, false)
	require.NoError(t, err)
}
