package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestAPanicAboutOneShardFailsOnlyTheQuestion(t *testing.T) {
	answers, err := eachShard(&Index{config: Config{Shards: 1}}, func(id branch.ShardID) (int, error) { return 6 / int(id), nil })
	require.ErrorIs(t, err, branch.ErrInternal)
	require.Equal(t, 6, answers[1])
}
