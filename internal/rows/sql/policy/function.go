// Package policy decides whether a branch may run a statement. Its input is the statement and what the binder knows of
// it, and its output is a refusal or nil. It allows what it knows to be safe, and refuses the rest.
package policy

import (
	_ "embed"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var (
	//go:embed vetted.txt
	vettedText string
	//go:embed replaced.txt
	replacedText string

	vetted, replaced = wordsOf(vettedText), wordsOf(replacedText)
)

// Listed names PostgreSQL's functions, other than immutable ones, that a branch may call in some way.
func Listed() []string {
	return slices.AppendSeq(slices.Sorted(maps.Keys(vetted)), maps.Keys(replaced))
}

var comment = regexp.MustCompile(`(?m)^#.*`)

func wordsOf(text string) map[string]bool {
	words := map[string]bool{}
	for word := range strings.FieldsSeq(comment.ReplaceAllString(text, "")) {
		words[word] = true
	}
	return words
}

// contrib lists the libraries and extensions of PostgreSQL's contrib that compute and do nothing else,
// each with the C functions that are exceptions.
var contrib = map[string][]string{
	"btree_gin": nil, "btree_gist": nil, "citext": nil, "cube": nil, "dict_int": nil, "dict_xsyn": nil, "earthdistance": nil,
	"fuzzystrmatch": nil, "hstore": nil, "_int": nil, "intagg": nil, "ltree": nil, "pgcrypto": nil, "seg": nil, "unaccent": nil, "uuid-ossp": nil,
	"isn":       {"accept_weak_input"},
	"pg_trgm":   {"set_limit"},
	"pgxml":     {"xpath_table", "xslt_process"},
	"tablefunc": {"crosstab", "crosstab_hash", "connectby_text", "connectby_text_serial"},
}

// readOnly lists the other extensions whose STABLE functions read nothing but their arguments and their own tables.
var readOnly = []string{"postgis", "vector"}

// Functions refuses a statement that may run a function which a branch must not run as it is.
// The user's functions in SQL and PL/pgSQL that it names are not among those: they are copied and translated.
func Functions(bound *bind.Result) error {
	j := judge{bound.Server, map[*bind.Function]bool{}}
	for _, f := range bound.Named {
		if !isReplaced(f) && !j.allows(f) {
			return refusal(f, "function %s")
		}
	}
	for _, f := range bound.Implied {
		if f != bind.Unknown && f != bind.Print && !isCastToName(f) && !j.allows(f) {
			return refusal(f, "an operator or cast that calls function %s")
		}
	}
	return nil
}

func refusal(f *bind.Function, format string) error {
	err := syntax.Unsupported(format, f.Name.Name)
	if f.Users {
		return sqlstate.Hinted(err, "A branch runs its own copy of a function in SQL or PL/pgSQL that is called by name. This one would run as it is on main.")
	}
	return err
}

// Free reports whether every built-in function of a name may run as it is, however it comes to be called.
func Free(server *bind.Server, name string) bool {
	j := judge{server, map[*bind.Function]bool{}}
	return !slices.ContainsFunc(server.Builtins(name), func(f *bind.Function) bool { return !j.allows(f) })
}

// Plain reports whether main's own version of one of the user's functions in SQL or PL/pgSQL may run as it is.
func Plain(server *bind.Server, f *schema.Function) bool {
	_, body, _ := strings.Cut(f.Definition, "\n") // the first line has its name
	return !f.SecurityDefiner && judge{server, map[*bind.Function]bool{}}.allowsBody(body)
}

func isCore(f *bind.Function) bool {
	return !f.Users && f.Extension == "" && (f.Schema == "pg_catalog" || f.Schema == "information_schema")
}

func isReplaced(f *bind.Function) bool { return isCore(f) && replaced[f.Name.Name] }

// isCastToName matches the cast from text to regclass, which the rewrite replaces where the binder has found it.
func isCastToName(f *bind.Function) bool { return isCore(f) && f.Symbol == "text_regclass" }

type judge struct {
	server *bind.Server
	seen   map[*bind.Function]bool // one that calls itself is judged by the rest of its body
}

// allows reports whether a function may run as it is, with arguments of the branch's choosing.
// IMMUTABLE is taken as a promise that it looks at nothing else, but only from PostgreSQL or an extension.
func (j judge) allows(f *bind.Function) bool {
	if j.seen[f] {
		return true
	}
	j.seen[f] = true
	exceptions, inContrib := contrib[f.Library]
	if f.Library == "" {
		exceptions, inContrib = contrib[f.Extension]
	}
	switch {
	case f.Definer, f == bind.Unknown:
		return false
	case isCore(f):
		return f.Volatility == "i" || vetted[f.Name.Name]
	case f.Kind == "a":
		return !slices.ContainsFunc(f.Support, func(support *bind.Function) bool { return !j.allows(support) })
	case inContrib:
		return !slices.Contains(exceptions, f.Symbol)
	case !f.Users:
		return f.Volatility == "i" || f.Volatility == "s" && slices.Contains(readOnly, f.Extension)
	case f.Language == "sql", f.Language == "plpgsql":
		return j.allowsBody(f.Source)
	}
	return f.Symbol != "" && j.allowsAlias(f)
}

// allowsAlias judges the user's name for compiled code by the names that its authors gave it.
func (j judge) allowsAlias(f *bind.Function) bool {
	allowed, refused := false, false
	j.server.EachFunction(func(other *bind.Function) {
		if !other.Users && other.Symbol == f.Symbol && other.Library == f.Library {
			ok := judge{j.server, map[*bind.Function]bool{}}.allows(other)
			allowed, refused = allowed || ok, refused || !ok
		}
	})
	return allowed && !refused
}

var (
	runsText = regexp.MustCompile(`(?i)\bexecute\b`)
	calls    = regexp.MustCompile(`("(?:[^"]|"")+"|[\pL_][\pL\d_$]*)\s*\(`)
)

// allowsBody judges main's own code, which is not hostile. It has the role's rights, so any table that it names is an error.
func (j judge) allowsBody(source string) bool {
	for _, call := range calls.FindAllStringSubmatch(source, -1) {
		for _, f := range j.server.Functions(syntax.Identifiers(call[1])[0]) {
			if !j.allows(f) {
				return false
			}
		}
	}
	return !runsText.MatchString(source)
}
