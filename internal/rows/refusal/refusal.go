// Package refusal gives each thing that a branch's SQL is refused a code, which outlasts its wording.
//
// Refusals are raised in Go and in SQL, and some pass through a function's copy as mere text. So the code is not carried
// along: the door finds it from the message. A test holds refusals.txt and its page of the manual to the source.
package refusal

import (
	_ "embed"
	"regexp"
	"strings"
	"sync"
)

// list has a line for each code that was ever given: the code, a tab, and its message with a Blank for each part that varies.
// One that is no longer raised keeps only its code.
//
//go:embed refusals.txt
var list string

// Blank stands for any text.
const Blank = "…"

type entry struct {
	code, message string
	pattern       *regexp.Regexp
}

var entries = sync.OnceValue(func() (all []entry) {
	for line := range strings.Lines(list) {
		code, message, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		all = append(all, entry{code, message, regexp.MustCompile(`(?s)^` + strings.ReplaceAll(regexp.QuoteMeta(message), Blank, ".*") + `$`)})
	}
	return all
})

// CodeOf returns the code of the refusal that spells out most of a message, or "" if that is not one of Tine's.
func CodeOf(message string) (code string) {
	most := 0
	for _, e := range entries() {
		if spelled := len(e.message) - strings.Count(e.message, Blank)*len(Blank); spelled > most && e.pattern.MatchString(message) {
			code, most = e.code, spelled
		}
	}
	return code
}

// Detail returns the detail of an error whose SQLSTATE is 0A000, with a last line for its code if it has one.
func Detail(message, detail string) string {
	code := CodeOf(message)
	if code == "" {
		return detail
	}
	return strings.TrimPrefix(detail+"\nTine refusal "+code+".", "\n")
}
