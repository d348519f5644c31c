// Package sqlfile reads and renders the SQL that a package embeds.
package sqlfile

import (
	"embed"
	"strings"
	"sync"
	"text/template"
)

// Read returns sql/NAME.sql.
func Read(files embed.FS, name string) string {
	text, err := files.ReadFile("sql/" + name + ".sql")
	if err != nil {
		panic(err)
	}
	return string(text)
}

// Templates parses a set of templates when it is first used, since most commands use none.
type Templates func() *template.Template

// Parse returns the templates of the files that match a pattern.
func Parse(files embed.FS, pattern string, functions template.FuncMap) Templates {
	return sync.OnceValue(func() *template.Template {
		return template.Must(template.New("").Funcs(functions).ParseFS(files, pattern))
	})
}

// Render returns the SQL that the named template makes of data. It panics
// with the error of any method that the template calls.
func Render(templates Templates, name string, data any) string {
	var text strings.Builder
	if err := templates().ExecuteTemplate(&text, name, data); err != nil {
		panic(err)
	}
	return text.String()
}

// ReadDir returns the files of sql/NAME as one script, in the order of their names.
func ReadDir(files embed.FS, name string) string {
	entries, err := files.ReadDir("sql/" + name)
	if err != nil {
		panic(err)
	}
	var script strings.Builder
	for _, entry := range entries {
		script.WriteString(Read(files, name+"/"+strings.TrimSuffix(entry.Name(), ".sql")))
	}
	return script.String()
}

// Join spells each item, with a separator between them.
func Join[T any](items []T, separator string, format func(T) string) string {
	parts := make([]string, len(items))
	for i, item := range items {
		parts[i] = format(item)
	}
	return strings.Join(parts, separator)
}
