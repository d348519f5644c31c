package rewrite

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/sql/rules"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/rows/views"
)

// Tine's own SQLSTATEs. No exception handler in a branch can catch their class.
const (
	// CodeRetry means that a statement lost a race for a row: undo it and run it again.
	CodeRetry        = "TN001"
	CodeDiscarded    = rowstore.CodeDiscarded
	codeOutdated     = "TN003" // its detail is the branch's schema generation
	codeRefused      = "TN004" // the client sees sqlstate.Unsupported
	codeUntranslated = "TN005" // its detail is the text of an EXECUTE
	// CodeGathers is a notice that a write has begun ("t") or ceased to compute rows ahead of checking them. See RowByRowSQL.
	CodeGathers = "TN008"
	// CodeCommits is a notice that a procedure is about to commit.
	CodeCommits = "TN006"
	codeAwaits  = "TN007" // a notice; see Awaits
	// CodeCaught is a notice that a handler has caught an error which may have been Tine's. Its detail is that one's SQLSTATE.
	CodeCaught   = "TN020"
	codeFull     = ddl.CodeFull // the client sees sqlstate.ConfigurationLimit
	codeOwnClass = "TN000"
)

var (
	temporaryName = regexp.MustCompile(`\bpg_temp\.`)
	temporaryType = regexp.MustCompile(`(?:^|::|\w )pg_temp\.("(?:[^"]|"")+"|[\pL\d_$]+)`)
	writerName    = regexp.MustCompile(`"(writer|rows|echo|instead)\d+(_[0-9a-f]{12})?"`)
	copiedWriter  = lazy.Compile(`(?m)^COPY (writer|instead)\d+(_[0-9a-f]{12})?,`)
	missingCall   = regexp.MustCompile(`^function \w+\.(.+?)\(`)
	missingHome   = regexp.MustCompile(`^function (\w+\.)`)
	missingField  = regexp.MustCompile(`^column reference "(.+)" is ambiguous$`)
	fieldCheck    = regexp.MustCompile(`^("[^"]+"|\S+) FROM \(SELECT \(\S+\)\.\*\) tine_row\)`) // see field.asColumn
	word          = regexp.MustCompile(`^("[^"]+"|'[^']*'|[\pL\d_$.]+|[^\s\pL\d]+)`)
)

// Overtaken reports whether a statement failed because its branch has had another schema since it was translated.
func Overtaken(e *pgproto3.ErrorResponse) bool { return e.Code == codeOutdated }

// Untranslated reports whether it failed for want of the translation of an EXECUTE or a schema change.
func Untranslated(e *pgproto3.ErrorResponse) bool { return e.Code == codeUntranslated }

// Translate makes an error or notice speak of the client's statement, which may be nil.
func (r *Rewriter) Translate(s *Statement, e *pgproto3.ErrorResponse) {
	switch e.Code {
	case CodeRetry, codeOutdated:
		e.Code, e.Detail = sqlstate.Serialization, ""
	case codeRefused, codeUntranslated:
		e.Code, e.Detail = sqlstate.Unsupported, ""
	case codeFull:
		e.Code = sqlstate.ConfigurationLimit
	case sqlstate.ReadOnly:
		if s != nil && s.Tag != "" { // the server has run an INSERT in its place
			e.Message = strings.Replace(e.Message, "cannot execute INSERT", "cannot execute "+s.Tag, 1)
		}
	case sqlstate.UndefinedFunction:
		if m := missingCall.FindStringSubmatch(views.Unhide(e.Message, s.legend)); m != nil && s != nil && slices.Contains(s.fieldCalls, m[1]) {
			e.Code, e.Message, e.Hint = sqlstate.UndefinedColumn, fmt.Sprintf(`column "%s" does not exist`, m[1]), ""
		} else if m := missingHome.FindStringSubmatch(e.Message); m != nil && s != nil && !strings.Contains(s.original, m[1]) {
			e.Message = strings.Replace(e.Message, m[1], "", 1)
		}
	case sqlstate.UndefinedSchema:
		if m := temporaryType.FindStringSubmatch(e.InternalQuery); m != nil && e.Message == `schema "pg_temp" does not exist` { // see hideLaterType
			e.Code, e.Message = sqlstate.UndefinedObject, fmt.Sprintf(`type "%s" does not exist`, identifiers(m[1])[0])
		} else if strings.HasPrefix(e.Message, `schema "`+views.Prefix) && strings.HasPrefix(e.Where, "PL/pgSQL function tine_run.") {
			e.Code, e.Message = sqlstate.Serialization, "could not run a deferred check, since the branch's generated views have been made again"
			e.Hint = "Repeat the transaction."
		}
	case sqlstate.AmbiguousColumn:
		if m := missingField.FindStringSubmatch(e.Message); m != nil && s != nil && slices.Contains(s.fieldCalls, m[1]) {
			e.Code, e.Message = sqlstate.Unsupported, unsupported("calling function %s as a field", m[1]).Message
			e.Hint = "Write the call with brackets."
		} else if m != nil && s != nil && fieldCheck.MatchString(string([]rune(s.SQL)[min(max(int(e.Position)-1, 0), utf8.RuneCountInString(s.SQL)):])) {
			e.Code, e.Message = sqlstate.UndefinedColumn, fmt.Sprintf(`column "%s" does not exist`, m[1])
		}
	}
	if strings.HasPrefix(e.Where, "PL/pgSQL function tine_run.alter(") {
		e.Routine = "" // it speaks for PostgreSQL, not for a function of the user's
	}
	if e.Routine != "exec_stmt_raise" {
		if s != nil && s.target != "" {
			e.Message = writerName.ReplaceAllLiteralString(e.Message, `"`+s.target+`"`)
		}
		e.Message = temporaryName.ReplaceAllString(views.ClientMessage(e.Message, s.legend), "")
		s.nameObjects(e)
	}
	e.Where = views.ClientFrames(e.Where, s.legend)
	if s != nil && s.target != "" {
		e.Where = copiedWriter.ReplaceAllLiteralString(e.Where, "COPY "+s.target+",")
	}
	e.InternalQuery, e.InternalPosition = "", 0
	if e.Position > 0 && s != nil && s.original != "" && s.original != s.SQL {
		e.Position = s.position(int(e.Position))
	}
}

// withOriginal puts the text that sql was rewritten from in a comment, after its first word.
func withOriginal(sql, original string) string {
	first, rest, _ := strings.Cut(sql, " ")
	return fmt.Sprintf("%s /*tine %x*/ %s", first, original, rest)
}

// position finds the word at a position of SQL in the original. It returns zero if it is not there.
func (s *Statement) position(position int) int32 {
	runes := []rune(s.SQL)
	if position > len(runes) {
		return 0
	}
	found := word.FindString(string(runes[position-1:]))
	pattern := regexp.QuoteMeta(found)
	if found != "" && regexp.MustCompile(`^\w.*\w$|^\w$`).MatchString(found) {
		pattern = `\b` + pattern + `\b`
	}
	occurrence, err := regexp.Compile("(?i)" + pattern)
	if err != nil || found == "" {
		return 0
	}
	matches := occurrence.FindAllStringIndex(s.original, -1)
	if len(matches) == 0 {
		return 0
	}
	n := min(len(occurrence.FindAllStringIndex(string(runes[:position-1]), -1)), len(matches)-1)
	return int32(utf8.RuneCountInString(s.original[:matches[n][0]]) + 1)
}

// errorParts returns the SQLSTATE and message with which generated code raises
// err. It gives up on an error that is not about the SQL, which may not recur.
func errorParts(err error) (code, message string) {
	known, ok := errors.AsType[*pgconn.PgError](err)
	switch {
	case !ok || known.Severity != "":
		panic(err)
	case known.Code == sqlstate.Unsupported && known.Message != rules.StillReferenced:
		return codeRefused, known.Message
	}
	return known.Code, known.Message
}
