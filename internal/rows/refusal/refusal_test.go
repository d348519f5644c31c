package refusal

import (
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var update = flag.Bool("update", false, "give new refusals their codes, and write the page")

const (
	page     = "../../../docs/refusals.md"
	preamble = "# Refusals\n\n" +
		"When a branch refuses a statement with `0A000`, the last line of the error's detail has one of these codes. A message may be reworded, but its code stays, and is never given to another.\n\n" +
		"```\nERROR:  function lo_create is not supported in a branch\nDETAIL:  Tine refusal %s.\n```\n\n" +
		"So a trainer can tell Tine's refusals from PostgreSQL's own, which have no code. Nor has one that ends the connection. [Compatibility](compatibility.md#sql) describes them by subject.\n" +
		"Most do not apply in [real databases](real-databases.md). `go test ./internal/rows/refusal -update` writes this page.\n\n| Code | Message | Hint |\n|---|---|---|\n"

	goString = "(\"(?:[^\"\\\\]|\\\\.)*\"|`[^`]*`)"
)

var (
	inGo     = regexp.MustCompile(`(Hinted\()?(?:syntax\.)?([uU]nsupported\(|refuse\(|refusal\(f, |Errorf\(sqlstate\.Unsupported, )` + goString + `(?:(?:,.*?)?\),\s*` + goString + `\)|[,)])`)
	inSQL    = regexp.MustCompile(`(?:RAISE|tine_run\.refuse\()(?:[^;']|'[^']*')*;`)
	sqlText  = regexp.MustCompile(`(HINT = )?'((?:[^']|'')*)'`)
	variable = regexp.MustCompile(`%(\[\d\])?[sqdv]?`)
)

// raised returns the messages of the refusals in a file, each with its hint if that stands beside it.
func raised(path, source string) map[string]string {
	found := map[string]string{}
	for _, match := range inGo.FindAllStringSubmatch(source, -1) {
		message, _ := strconv.Unquote(match[3])
		switch {
		case strings.HasPrefix(match[2], "Errorf"):
			if !strings.Contains(message, "branch") && !strings.Contains(message, "not supported") { // it is PostgreSQL's own
				continue
			}
		case strings.Contains(path, "/ddl/") && match[2] == "refuse(":
			message += " in a branch"
		default:
			message += " is not supported in a branch"
		}
		found[message] = ""
		if match[1] != "" {
			found[message], _ = strconv.Unquote(match[4])
		}
	}
	for _, statement := range inSQL.FindAllString(source, -1) {
		if !strings.HasSuffix(path, ".sql") || !strings.Contains(statement, "TN004") && !strings.Contains(statement, "TN005") && !strings.Contains(statement, "feature_not_supported") {
			continue
		}
		var message string
		for _, match := range sqlText.FindAllStringSubmatch(statement, -1) {
			if text := strings.ReplaceAll(match[2], "''", "'"); message == "" && strings.Contains(text, "branch") {
				message, found[text] = text, ""
			} else if message != "" && match[1] != "" {
				found[message] = text
			}
		}
	}
	return found
}

func allRaised(t *testing.T) map[string]string {
	hints := map[string]string{}
	for _, dir := range []string{"../../door/sql", "../sql", "../views", "../ddl", "../pgcatalog", "../realdb"} {
		require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "testdata") || !strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, ".sql") {
				return err
			}
			source, err := os.ReadFile(path)
			for message, hint := range raised(path, string(source)) {
				message = variable.ReplaceAllString(message, Blank)
				hints[message] = max(hints[message], hint)
			}
			return err
		}))
	}
	return hints
}

// To reword a refusal, change its line of refusals.txt too, before running this with -update.
func TestEveryRefusalHasACode(t *testing.T) {
	hints, all := allRaised(t), slices.Clone(entries())
	require.Greater(t, len(hints), 100)
	for _, message := range slices.Sorted(maps.Keys(hints)) {
		if !slices.ContainsFunc(all, func(e entry) bool { return e.message == message }) {
			all = append(all, entry{code: fmt.Sprintf("R%03d", len(all)+1), message: message})
		}
	}
	var lines, rows, example string
	for _, e := range all {
		hint, stands := hints[e.message]
		if !stands {
			lines += e.code + "\n"
			continue
		}
		lines += e.code + "\t" + e.message + "\n"
		rows += fmt.Sprintf("| %s | `%s` | %s |\n", e.code, e.message, hint)
		if e.message == "function "+Blank+" is not supported in a branch" {
			example = e.code
		}
	}
	for file, want := range map[string]string{"refusals.txt": lines, page: fmt.Sprintf(preamble, example) + rows} {
		if *update {
			require.NoError(t, os.WriteFile(file, []byte(want), 0o644))
		}
		got, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Equal(t, want, string(got), "run go test ./internal/rows/refusal -update")
	}
}

func TestEachMessageFindsItsOwnCode(t *testing.T) {
	for _, e := range entries() {
		if e.message != "" {
			require.Equal(t, e.code, CodeOf(strings.ReplaceAll(e.message, Blank, "x")), e.message)
		}
	}
	require.Equal(t, "Why.", Detail("cached plan must not change result type", "Why."))
}
