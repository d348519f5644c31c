package layout_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/rpc"
)

func TestOneVersionEverywhere(t *testing.T) {
	for file, pattern := range map[string]string{"CHANGELOG.md": `(?m)^## (.+)$`, "python/src/tine/__init__.py": `(?m)^__version__ = "(.+)"$`} {
		text, err := os.ReadFile(filepath.Join(root, file))
		require.NoError(t, err)
		first := regexp.MustCompile(pattern).FindSubmatch(text)
		require.NotNil(t, first, file)
		require.Equal(t, api.Version, string(first[1]), file)
	}
}

func TestEachReleaseHasItsOwnProtocol(t *testing.T) {
	require.Equal(t, "tineRPC"+strings.Split(api.Version, ".")[1], rpc.Protocol)
}
