package views

import (
	"crypto/rand"
	"crypto/sha256"
	"embed"
	"encoding/hex"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"text/template"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

//go:embed sql
var files embed.FS

// format numbers what this package and package rewrite generate, beyond the
// text of the templates. Nodes that differ in either share no objects.
const format = 3

// No name or expression of the user's can end a body that is quoted with this.
var bodyQuote = "$" + "tine_" + rand.Text() + "$"

var parsed = sync.OnceValues(parseTemplates)

func templates() *template.Template {
	set, _ := parsed()
	return set
}

func templatesRevision() string {
	_, revision := parsed()
	return revision
}

func file(name string) string { return sqlfile.Read(files, name) }

func parseTemplates() (*template.Template, string) {
	set := template.New("").Funcs(template.FuncMap{
		"literal": schema.Literal,
		"quote":   schema.Quote,
		"open":    func() string { return schema.Open },
		"each":    func(columns []*schema.Column, pattern string) string { return each(columns, pattern, "") },
		"list":    func(columns []*schema.Column, pattern string) string { return each(columns, pattern, ", ") },
		"all":     func(columns []*schema.Column, pattern string) string { return each(columns, pattern, " AND ") },
		"join":    strings.Join,
		"words":   strings.Fields,
		"refusal": refusal,
		"fresh":   fresh,
		"shown":   shownColumns,
	})
	names, _ := fs.Glob(files, "sql/*.sql")
	sources := []any{format}
	for _, name := range names {
		name = strings.TrimPrefix(name, "sql/")
		text := file(strings.TrimSuffix(name, ".sql"))
		sources = append(sources, text)
		if strings.Contains(text, "{{define") {
			text = strings.ReplaceAll(text, "$$", bodyQuote)
		}
		template.Must(set.New(name).Parse(text))
	}
	return set, digest(sources...)
}

func render(name string, data any) string { return sqlfile.Render(templates, name, data) }

func digest(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", parts))
	return hex.EncodeToString(sum[:6])
}

// each fills in pattern for every column. In it, @main and @version are the
// column's value in a row r of main or of the versions.
func each(columns []*schema.Column, pattern, separator string) string {
	parts := make([]string, len(columns))
	for i, c := range columns {
		collate := ""
		if c.Extra && c.Collation != "" {
			collate = " COLLATE " + c.Collation
		}
		parts[i] = strings.NewReplacer("@name", schema.Quote(c.Name), "@field", c.Field, "@type", c.Stored, "@equal", c.Equal,
			"@main", c.InMain("r", unpacked)+collate, "@version", c.InVersion("r", unpacked)+collate).Replace(pattern)
	}
	return strings.Join(parts, separator)
}

// refusal is an expression that fails, because a branch cannot do what is named.
func refusal(what string) string {
	return "tine_run.refuse('TN004', " + schema.Literal(what+" is not supported in a branch") + ")"
}

// shown spells "(a, b)=(1, 2)", for the detail of an error.
func shown(names, values []string) string { return shownWith("=", names, values) }

func shownWith(equals string, names, values []string) string {
	return fmt.Sprintf("%s || concat_ws(', ', tine_run.shown(%s)) || ')'",
		schema.Literal("("+strings.Join(names, ", ")+")"+equals+"("), strings.Join(values, "), tine_run.shown("))
}

func shownColumns(columns []*schema.Column, row string) string {
	var names, values []string
	for _, c := range columns {
		names, values = append(names, c.Name), append(values, row+"."+schema.Quote(c.Name))
	}
	return shown(names, values)
}
