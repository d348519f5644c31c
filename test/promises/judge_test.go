package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheJudgeTellsRightRecordsFromWrongOnes(t *testing.T) {
	tests, err := filepath.Glob("test_*.py") // which also has go test notice a change to any file here
	require.NoError(t, err)
	require.NotEmpty(t, tests)
	said, err := exec.CommandContext(t.Context(), "python3", append([]string{"-B", "-m", "unittest"}, tests...)...).CombinedOutput()
	require.NoError(t, err, "%s", said)
}
