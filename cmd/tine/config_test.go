package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tinedb/tine/internal/node"
)

const sampleConfig = "name = \"nœud\" # a comment\nshards = 4\n\n[listen]\nsql = \"127.0.0.1:5433\"\n"

func saved(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestConfigAsEditorsSaveIt(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleConfig)
	require.NoError(t, err)
	for _, text := range []string{sampleConfig, "\ufeff" + sampleConfig, strings.ReplaceAll(sampleConfig, "\n", " \r\n"), strings.TrimSpace(sampleConfig), utf16} {
		var config node.Config
		require.NoError(t, readTOML(saved(t, text), &config))
		require.Equal(t, node.Config{Name: "nœud", Shards: 4, Listen: node.Addresses{SQL: "127.0.0.1:5433"}}, config)
	}
}

func TestConfigErrorsNameTheLineAndNoSecret(t *testing.T) {
	for text, want := range map[string]string{
		"token = 'hunter2'\nshard = 4":         `node.toml:2: unknown setting "shard"`,
		"[listen]\ntoken = 'hunter2'":          `node.toml:2: unknown setting "listen.token"`,
		"name = 'a'\ntoken = hunter2":          "node.toml:2: ",
		"token = 'hunter2'\nshards = 'four'":   "node.toml:2: ",
		"token = 'hunter2'\ntoken = 'hunter2'": "already defined",
	} {
		err := readTOML(saved(t, text), new(node.Config))
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
