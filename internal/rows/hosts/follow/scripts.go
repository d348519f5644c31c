package follow

import (
	"embed"
	"strings"
	"text/template"

	"github.com/tinedb/tine/internal/rows/sqlfile"
)

//go:embed sql
var scripts embed.FS

func script(name string) string { return sqlfile.Read(scripts, name) }

var templates = sqlfile.Parse(scripts, "sql/pull.sql", template.FuncMap{
	"each": func(fields []field, pattern string) string { return each(fields, pattern, "") },
	"list": func(fields []field, pattern string) string { return each(fields, pattern, ", ") },
})

func render(name string, data any) string { return sqlfile.Render(templates, name, data) }

// each puts the name of every field in place of the pattern's @.
func each(fields []field, pattern, separator string) string {
	parts := make([]string, len(fields))
	for i, f := range fields {
		parts[i] = strings.ReplaceAll(pattern, "@", f.Name)
	}
	return strings.Join(parts, separator)
}
