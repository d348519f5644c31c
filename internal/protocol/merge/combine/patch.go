package combine

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"
)

const contextLines = 3

// File is one side of a patch. The zero File does not exist.
type File struct {
	Mode     uint32 // as git writes it: 0o100644, 0o100755, or 0o120000 for a symbolic link
	Contents []byte
	Omitted  string // why Contents has not been read, if so
}

// Patch returns what turns before into after, as git would write it, or "" if they are the same.
//
// Of contents that are not UTF-8 text it gives one line that says so. That line has no header,
// so patch and git apply pass over it, and apply the rest.
func Patch(name string, before, after File) string {
	const kind = 0o170000
	a, b := quote("a/"+name), quote("b/"+name)
	switch {
	case before.Omitted != "" || after.Omitted != "":
		return fmt.Sprintf("Not shown: %s %s\n", quote(name), cmp.Or(before.Omitted, after.Omitted))
	case before.Mode == after.Mode && bytes.Equal(before.Contents, after.Contents):
		return ""
	case !before.printable() || !after.printable():
		return fmt.Sprintf("Not shown: %s is binary\n", quote(name))
	case before.Mode != 0 && after.Mode != 0 && before.Mode&kind != after.Mode&kind:
		return Patch(name, before, File{}) + Patch(name, File{}, after)
	}
	var out strings.Builder
	fmt.Fprintf(&out, "diff --git %s %s\n", a, b)
	switch {
	case before.Mode == 0:
		a = "/dev/null"
		fmt.Fprintf(&out, "new file mode %o\n", after.Mode)
	case after.Mode == 0:
		b = "/dev/null"
		fmt.Fprintf(&out, "deleted file mode %o\n", before.Mode)
		if len(before.Contents) == 0 {
			out.WriteString("index e69de29..0000000\n") // the empty blob; without it patch asks whether to reverse
		}
	case before.Mode != after.Mode:
		fmt.Fprintf(&out, "old mode %o\nnew mode %o\n", before.Mode, after.Mode)
	case before.Mode != 0o100644:
		fmt.Fprintf(&out, "index 0000001..0000002 %o\n", before.Mode) // patch finds a link's mode only here
	}
	old, now := split(before.Contents), split(after.Contents)
	edits := diff(old, now)
	if len(edits) > 0 {
		fmt.Fprintf(&out, "--- %s\n+++ %s\n", a, b)
	}
	for len(edits) > 0 {
		n := 1
		for n < len(edits) && edits[n].Start-edits[n-1].End <= 2*contextLines {
			n++
		}
		writeHunk(&out, old, now, edits[:n])
		edits = edits[n:]
	}
	return out.String()
}

func (f File) printable() bool { return CheckText(f.Contents) == nil && utf8.Valid(f.Contents) }

func writeHunk(out *strings.Builder, old, now []string, edits []edit) {
	first, last := edits[0], edits[len(edits)-1]
	above, below := min(contextLines, first.Start), min(contextLines, len(old)-last.End)
	fmt.Fprintf(out, "@@ -%s +%s @@\n", span(first.Start-above, last.End+below), span(first.ReplStart-above, last.ReplEnd+below))
	done := first.Start - above
	for _, e := range edits {
		writeLines(out, " ", old[done:e.Start])
		writeLines(out, "-", old[e.Start:e.End])
		writeLines(out, "+", now[e.ReplStart:e.ReplEnd])
		done = e.End
	}
	writeLines(out, " ", old[done:done+below])
}

// span names lines [from, to). An empty span is named by the line before it.
func span(from, to int) string {
	switch to - from {
	case 0:
		return fmt.Sprintf("%d,0", from)
	case 1:
		return fmt.Sprint(to)
	}
	return fmt.Sprintf("%d,%d", from+1, to-from)
}

func writeLines(out *strings.Builder, sign string, lines []string) {
	for _, line := range lines {
		out.WriteString(sign + line)
		if !strings.HasSuffix(line, "\n") {
			out.WriteString("\n\\ No newline at end of file\n")
		}
	}
}

// quote writes a name as a C string, unless every byte of it is plain.
func quote(name string) string {
	var out strings.Builder
	for _, c := range []byte(name) {
		switch {
		case c == '"' || c == '\\':
			out.WriteString(`\` + string(c))
		case c < ' ' || c > '~':
			fmt.Fprintf(&out, `\%03o`, c)
		default:
			out.WriteByte(c)
		}
	}
	if out.Len() == len(name) && !strings.Contains(name, " ") {
		return name
	}
	return `"` + out.String() + `"`
}
