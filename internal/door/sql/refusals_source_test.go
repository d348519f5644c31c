package sqldoor

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	raisedInGo  = regexp.MustCompile(`(?:Errorf\(sqlstate\.(\w+)|(?:Errorf|failure)\("(\w{5})"), ("(?:[^"\\]|\\.)*"|` + "`[^`]*`)")
	raisedInSQL = regexp.MustCompile(`RAISE (?:[^;']|'[^']*')*;`)
	condition   = regexp.MustCompile(`ERRCODE = '(\w+)'|^RAISE (?:SQLSTATE ')?(\w+)`)
	sqlMessage  = regexp.MustCompile(`(?:^RAISE |MESSAGE = (?:format\()?)'((?:[^']|'')*)'`)
	constant    = regexp.MustCompile(`(\w+) += "(\w{5})"`)

	// conditions has the SQLSTATEs of those names that may be counted.
	conditions = map[string]string{
		"feature_not_supported": "0A000", "sequence_generator_limit_exceeded": "2200H", "read_only_sql_transaction": "25006", "serialization_failure": "40001",
		"insufficient_privilege": "42501", "undefined_object": "42704", "configuration_limit_exceeded": "53400", "lock_not_available": "55P03", "query_canceled": "57014",
	}
)

// errorsIn returns the SQLSTATE and the message of each error that a file spells out, but for those of Tine's own class, which the door turns into others.
func errorsIn(t *testing.T, path string, states map[string]string) (found [][2]string) {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, match := range raisedInGo.FindAllStringSubmatch(string(source), -1) {
		message, err := strconv.Unquote(match[3])
		require.NoError(t, err)
		found = append(found, [2]string{cmp.Or(states[match[1]], match[2]), message})
	}
	for _, statement := range raisedInSQL.FindAllString(string(source), -1) {
		name, message := condition.FindAllStringSubmatch(statement, -1), sqlMessage.FindStringSubmatch(statement)
		if name == nil || message == nil || strings.HasPrefix(statement, "RAISE INFO") {
			continue
		}
		if code := name[len(name)-1][1] + name[len(name)-1][2]; !strings.HasPrefix(code, "TN") {
			found = append(found, [2]string{cmp.Or(conditions[code], code), strings.ReplaceAll(message[1], "''", "'")})
		}
	}
	return found
}

// A new error fails this test until it has a row in refusals, or a line in the file.
func TestEveryErrorOfTinesIsCounted(t *testing.T) {
	source, err := os.ReadFile("../../rows/sqlstate/sqlstate.go")
	require.NoError(t, err)
	states := map[string]string{}
	for _, match := range constant.FindAllStringSubmatch(string(source), -1) {
		states[match[1]] = match[2]
	}
	listed, err := os.ReadFile("testdata/uncounted.txt")
	require.NoError(t, err)
	excused, counted := strings.Split(string(listed), "\n"), 0
	var missed []string
	for _, dir := range []string{".", "../../rows/sql", "../../rows/views", "../../rows/ddl", "../../rows/pgcatalog", "../../rows/realdb", "../../rows/setting"} {
		require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || strings.HasSuffix(path, "_test.go") {
				return err
			}
			for _, e := range errorsIn(t, path, states) {
				if kind, _ := classify(e[0], e[1]); kind != "" {
					counted++
				} else if !slices.Contains(excused, e[1]) {
					missed = append(missed, e[1])
				}
			}
			return nil
		}))
	}
	slices.Sort(missed)
	require.Empty(t, strings.Join(slices.Compact(missed), "\n"), "usage would not count these")
	require.Greater(t, counted, 80)
}
