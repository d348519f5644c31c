package shell_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/shell"
)

func TestAShellReadsBackWhatWasExported(t *testing.T) {
	for _, value := range []string{"", "plain", "two words", "it's", `$(echo x) "$HOME" \`, "`echo x`", "a\nb", "~", "a?b=c&d", "\xff*"} {
		out, err := exec.Command("sh", "-c", shell.Exports([]string{"V=" + value})+`printf %s "$V"`).Output()
		require.NoError(t, err)
		require.Equal(t, value, string(out))
	}
}
