package main

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheJudgeTellsRightRecordsFromWrongOnes(t *testing.T) {
	said, err := exec.CommandContext(t.Context(), "python3", "-B", "-m", "unittest", "test_webs", "test_checkouts", "test_faults").CombinedOutput()
	require.NoError(t, err, "%s", said)
}
