package branch

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAConflictIsShortenedOnlyIfItLacksRoom(t *testing.T) {
	row := json.RawMessage(`{"id": 7, "body": "` + strings.Repeat("é", 5000) + `"}`)
	whole := Conflict{ID: "id", Key: `{"id": 7}`, Base: json.RawMessage("null"), Ours: row, Theirs: row}
	conflict := whole
	require.Positive(t, conflict.Fit(ReportBytes))
	require.Equal(t, whole, conflict)

	require.Positive(t, conflict.Fit(1000))
	require.True(t, conflict.Shortened)
	require.Equal(t, []string{"id", whole.Key, "null"}, []string{conflict.ID, conflict.Key, string(conflict.Base)})
	require.JSONEq(t, `{"id": 7, "body": "`+strings.Repeat("é", 29)+`…"}`, string(conflict.Ours))
}
