package attach

import (
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// A change to a file with hard links is a change to each of its paths. The first
// to be written back gets the contents, and the others are linked to it.

// writtenLink returns a real path that already holds main's version of a file with several.
func (m *mirror) writtenLink(r index.Reader, entry *index.Entry) *blob.Original {
	for _, name := range entry.Links {
		if p := m.load(r, name); p.written() && p.placed.Entry != nil {
			return &blob.Original{Path: name, Tag: p.placed.Entry.ETag}
		}
	}
	return nil
}

// byFile puts together the jobs that write the hard links of one file, and keeps their order.
func byFile(jobs []*job) (files [][]*job) {
	at := map[string]int{}
	for _, j := range jobs {
		file := j.name
		if entry := j.wanted(); entry != nil && len(entry.Links) > 0 {
			file = entry.Links[0]
		}
		if _, seen := at[file]; !seen {
			at[file], files = len(files), append(files, nil)
		}
		files[at[file]] = append(files[at[file]], j)
	}
	return files
}
