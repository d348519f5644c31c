package sql

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var propertyLine = regexp.MustCompile(`^(pg_\w+) (honoured|refused|irrelevant) ([\w? ]+) -- [^\[]+(?:\[(\w+)\])?$`)

// TestEveryPropertyIsClassed fails when a release of PostgreSQL can say something of a table that nobody has thought about.
func TestEveryPropertyIsClassed(t *testing.T) {
	text, err := os.ReadFile("testdata/properties.txt")
	require.NoError(t, err)
	classed, optional := map[string][]string{}, map[string]bool{}
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		parts := propertyLine.FindStringSubmatch(line)
		require.NotNil(t, parts, line)
		catalog, class, script := parts[1], parts[2], parts[4]
		if class != "irrelevant" {
			assert.FileExists(t, "testdata/scripts/"+script+".sql", line)
		}
		for column := range strings.FieldsSeq(parts[3]) {
			name, sometimes := strings.CutSuffix(column, "?")
			classed[catalog], optional[catalog+name] = append(classed[catalog], name), sometimes
		}
	}

	server := connect(t, shared.Plan.DatabaseURL())
	for catalog, columns := range classed {
		actual := server.column("SELECT attname FROM pg_attribute WHERE attnum > 0 AND attrelid = '" + catalog + "'::regclass")
		columns = slices.DeleteFunc(columns, func(name string) bool { return optional[catalog+name] && !slices.Contains(actual, name) })
		assert.ElementsMatch(t, actual, columns, catalog)
	}
}
