package rows

import (
	"embed"
)

//go:embed sql
var scripts embed.FS

// script returns a file of the sql directory.
func script(name string) string {
	text, err := scripts.ReadFile("sql/" + name + ".sql")
	if err != nil {
		panic(err)
	}
	return string(text)
}
