package land

import (
	"embed"

	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

//go:embed sql
var scripts embed.FS

var templates = lineage.Templates(scripts)

// script returns a file of the sql directory.
func script(name string) string { return sqlfile.Read(scripts, name) }

func render(name string, data any) string { return sqlfile.Render(templates, name, data) }
