package layout_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A trainer that imports the client must not have to build, or trust, what only servers need.
func TestClientLinksFewLibraries(t *testing.T) {
	listed, err := exec.Command("go", "list", "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}", module+"client").Output()
	require.NoError(t, err)
	require.Contains(t, string(listed), strings.TrimSuffix(module, "/"))
	for path := range strings.FieldsSeq(string(listed)) {
		require.False(t, under(path, "github.com/aws", "github.com/jackc", "github.com/pganalyze", "github.com/cockroachdb", "github.com/hanwen", "go.etcd.io"),
			"the client links %s", path)
	}
}
