package sqltext

import (
	"iter"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
)

// CustomSettingPattern finds, in procedural code, the names of the custom
// settings that it changes. Go and PostgreSQL read it alike, ignoring case.
const CustomSettingPattern = `(?:set_config\s*\(\s*'+|set\s+(?:session\s+)?"?)(\w+\.[\w.]+)`

var customSetting = lazy.Compile(`(?i)` + CustomSettingPattern)

// isSpelledOut reports whether a setting's name is whole, and has no escape.
var isSpelledOut = lazy.Compile(`^[\w$\x{80}-\x{10FFFF}]+(\.[\w$\x{80}-\x{10FFFF}]+)*$`).MatchString

// leavesState are the effects that a session can notice after the statement.
const leavesState = SetsLocal | SetsSession | Pins | Defines | RunsText

// Code returns what a function's body or a definition may do to its session, and the custom settings that it names.
func Code(code string) (Effect, []string) {
	var s Statement
	s.noteCode(code)
	return s.Effect & leavesState, s.Settings
}

// TextRunners matches the functions of PostgreSQL and its extensions that run an argument as SQL.
const TextRunners = `query_to_xml\w*|ts_stat|ts_rewrite|crosstab\d?|connectby|xpath_table`

var isTextRunner = lazy.Compile(`(?i)^(` + TextRunners + `)$`).MatchString

func runsText(function string) bool {
	return len(function) > 6 && strings.ContainsRune("qtcxQTCX", rune(function[0])) && isTextRunner(function)
}

var mayLeaveState = lazy.Compile(`(?i)\b(set_config|setseed|(re)?set|pg_(try_)?advisory_lock(_shared)?|execute|` + TextRunners + `)\b`)

var settingRead = lazy.Compile(`(?i)\bcurrent_setting\b(?:"?\s*\(\s*'+([\w.$]+)'+(?:::text)?\s*[,)])?|\bshow\s+[\w$"]+\s*\.`)

// Reads lists the settings that a text may read, with "" for any whose name it does not spell out.
func Reads(text string) (names []string) {
	for _, match := range settingRead.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ToLower(match[1]))
	}
	return names
}

var awaitsSet = lazy.Compile(`(?i)\b(update|alter)\s[^;]*$`)

// maxQuoting bounds the depth of texts within texts that are read.
const maxQuoting = 4

func (s *Statement) noteCode(code string) { s.noteQuoted(code, 0, true) }

// noteQuoted reads code, and each literal in it, which may be a body or the text of an EXECUTE. starts says that a statement may start it.
func (s *Statement) noteQuoted(code string, depth int, starts bool) {
	if depth > maxQuoting || !mayLeaveState.MatchString(code) {
		return
	}
	executes := strings.Contains(strings.ToLower(code), "execute")
	l := lexer{text: code}
	var previous token
	goesOn := false // an earlier literal of this statement has begun an UPDATE, to which a SET then belongs
	for t := l.next(); t.kind != end; previous, t = t, l.next() {
		goesOn = goesOn && !t.isSymbol(';') && !t.is("execute")
		first := previous.kind == end && starts || previous.isSymbol(';') || previous.is("begin") || previous.is("then") || previous.is("else") || previous.is("loop")
		switch rest := l; {
		case t.isSymbol('('):
			s.noteCall(previous, l)
		case t.is("execute"):
			s.Effect |= RunsText
		case t.kind == literal:
			s.noteQuoted(strings.ReplaceAll(t.text, "''", "'"), depth+1, executes && !goesOn && !previous.isSymbol('|') && strings.Contains(t.text, " "))
			goesOn = goesOn || awaitsSet.MatchString(t.text)
		case first && (t.is("set") || t.is("reset")):
			name := rest.next()
			if name.kind != symbol || name.isSymbol('%') { // or else it is a variable
				s.noteSet(name, &rest)
			}
		}
	}
}

// Uncommented returns a statement from its first word on.
func Uncommented(text string) string {
	l := lexer{text: text}
	l.skipSpace()
	return text[l.at:]
}

// Names yields the identifiers of a text.
func Names(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		l := lexer{text: text}
		for t := l.next(); t.kind != end; t = l.next() {
			if t.name() != "" && !yield(t.name()) {
				return
			}
		}
	}
}

// customSettings lists the matches of CustomSettingPattern in code.
func customSettings(code string) []string {
	var names []string
	for _, match := range customSetting.FindAllStringSubmatch(code, -1) {
		names = append(names, strings.ToLower(match[1]))
	}
	return names
}
