package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestAPanicAboutOneServerFailsOnlyTheQuestion(t *testing.T) {
	answers, err := each([]branch.HostID{0, 1}, func(id branch.HostID) (int, error) { return 6 / int(id), nil })
	require.ErrorIs(t, err, branch.ErrInternal)
	require.Equal(t, 6, answers[1])
}
