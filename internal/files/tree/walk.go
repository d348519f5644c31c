package tree

import "github.com/tinedb/tine/internal/index"

// Walk visits each entry below a directory, and goes into those for which visit returns true.
func Walk(r index.Reader, dir string, visit func(index.Record) bool) {
	var dirs []string
	from, to := entryRange(dir, "")
	for record := range r.Scan(index.Files, from, to) {
		if visit(record) && isDir(record.Entry) {
			dirs = append(dirs, Path(record.Key))
		}
	}
	for _, dir := range dirs {
		Walk(r, dir, visit)
	}
}
