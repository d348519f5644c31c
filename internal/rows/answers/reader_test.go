package answers

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABooleanIsReadOnlyAsPostgreSQLSpellsIt(t *testing.T) {
	for given, want := range map[string]string{"t": "t", "TRUE": "t", "f": "f", "False": "f", "falſe": "", "\x01": "", "": ""} {
		text, ok := readBool([]byte(given), false, manner{})
		require.Equal(t, want, string(text), given)
		require.Equal(t, want != "", ok, given)
	}
}
