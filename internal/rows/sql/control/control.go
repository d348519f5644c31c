// Package control judges the statements that control a session or a transaction: SET, SHOW, BEGIN and their kin.
// Most go to the server as they are. It needs no catalog.
package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/setting"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A Session is where such a statement runs.
type Session struct {
	Routine      bool
	Serializable bool // its transaction only seems so; see runtime_serial.sql in package views
}

// Translate takes a SET, SHOW or BEGIN that does not pass. It returns the command's tag, if that must be
// replaced, and reports whether the statement can run here.
func (c Session) Translate(n *pg.Node) (tag string, known bool) {
	name := n.GetVariableShowStmt().GetName()
	if name != "" {
		tag = "SHOW"
	}
	switch {
	case IsCustom(name):
		c.showCustom(n, name)
	case namesRole(n):
		c.passRole(n)
	default:
		c.passForSerializable(n)
		return tag, !c.Routine
	}
	return tag, true
}

// Passes reports whether a statement can go to the server as it is, and needs no context.
func (c Session) Passes(n *pg.Node) bool {
	switch v := n.Node.(type) {
	case *pg.Node_TransactionStmt:
		if v.TransactionStmt.Gid != "" || v.TransactionStmt.Kind == pg.TransactionStmtKind_TRANS_STMT_PREPARE {
			panic(syntax.Unsupported("a prepared transaction"))
		}
		return !c.Routine && !c.namesIsolation(n)
	case *pg.Node_VariableSetStmt:
		limited := c.CheckSet(v.VariableSetStmt)
		return !c.namesIsolation(n) && !namesRole(n) && (c.Routine || !limited)
	case *pg.Node_VariableShowStmt:
		return !c.namesIsolation(n) && !namesRole(n) && !IsCustom(v.VariableShowStmt.Name)
	case *pg.Node_DiscardStmt, *pg.Node_DeallocateStmt, *pg.Node_ClosePortalStmt:
		return !c.Routine
	}
	return false
}

// A routine is translated once, for one search path and one way of reading text.
var routineSettings = lazy.Compile(`(?i)^(search_path|standard_conforming_strings|client_encoding)$`)

// CheckSetting takes "" for a name that is computed, which tine_run.set_config checks.
func (c Session) CheckSetting(name string) {
	if name != "" && !strings.EqualFold(name, ReplicationRole) {
		syntax.Must(setting.RuleOf(name))
	}
	if c.Routine && routineSettings.MatchString(name) {
		panic(syntax.Unsupported("setting %s inside a function", name))
	}
}

// CheckSet reports whether it has changed the statement.
func (c Session) CheckSet(s *pg.VariableSetStmt) bool {
	redirectRole(s)
	if !c.Routine && assumesOwnRole(s) {
		s.Kind, s.Args = pg.VariableSetKind_VAR_SET_DEFAULT, nil
		return true
	}
	values := Values(s)
	switch name := strings.ToLower(s.Name); {
	case c.Routine && strings.Contains(name, "transaction") && syntax.Contains(s, func(n *pg.Node) bool { return strings.EqualFold(n.GetAConst().GetSval().GetSval(), "serializable") }):
		panic(syntax.Unsupported("choosing SERIALIZABLE inside a function"))
	case name == "transaction snapshot":
		panic(syntax.Unsupported("SET TRANSACTION SNAPSHOT"))
	case name == "search_path" && slices.ContainsFunc(values, Reserved):
		panic(sqlstate.Errorf(sqlstate.Denied, "permission denied for a schema in search_path"))
	case name == "standard_conforming_strings" && len(values) > 0 && values[0] != "on":
		panic(syntax.Unsupported("turning standard_conforming_strings off"))
	case name == "client_encoding" && len(values) > 0 && !readAsUTF8(values[0]):
		panic(syntax.Unsupported("a client_encoding other than UTF8"))
	case s.Kind == pg.VariableSetKind_VAR_RESET_ALL && c.Routine:
		panic(syntax.Unsupported("RESET ALL inside a function"))
	case s.Kind == pg.VariableSetKind_VAR_SET_MULTI: // the characteristics of a transaction
	case len(s.Args) > 0 || c.Routine || strings.HasPrefix(name, "tine."):
		c.CheckSetting(name)
	}
	return limitSet(s)
}

var notAlphanumeric = lazy.Compile(`[^a-zA-Z0-9]`)

// readAsUTF8 reports whether the server splits text in this encoding into the characters that the rewriter saw.
// Like the server, it ignores case and punctuation in the name.
func readAsUTF8(encoding string) bool {
	return slices.Contains([]string{"utf8", "unicode", "sqlascii"}, strings.ToLower(notAlphanumeric.ReplaceAllString(encoding, "")))
}

// assumesOwnRole reports whether a SET asks for the role that all branches' sessions have, as installers do with their login.
func assumesOwnRole(s *pg.VariableSetStmt) bool {
	name, values := strings.ToLower(s.Name), Values(s)
	if name != "role" && name != "session_authorization" || len(values) != 1 {
		return false
	}
	id, isLogin := branch.ParseRole(values[0])
	return isLogin && id != branch.Main || sharedRole.MatchString(values[0]) || name == "role" && values[0] == "none"
}

var sharedRole = lazy.Compile(`^tine_branch_[0-9a-f]+$`)

// Values returns the strings that a SET gives.
func Values(s *pg.VariableSetStmt) []string {
	values := make([]string, len(s.Args))
	for i, arg := range s.Args {
		values[i], _ = syntax.StringConstant(arg)
	}
	return values
}

// limitSet holds a SET to what a branch may have, and reports whether that changed it.
func limitSet(s *pg.VariableSetStmt) (changed bool) {
	if s.Kind != pg.VariableSetKind_VAR_SET_VALUE {
		return false
	}
	if strings.EqualFold(s.Name, "restrict_nonsystem_relation_kind") && strings.Contains(strings.ToLower(strings.Join(Values(s), ",")), "view") {
		panic(syntax.Unsupported("keeping out views with %s", s.Name))
	}
	switch rule := syntax.Must(setting.RuleOf(s.Name)); rule {
	case setting.Free:
		return false
	case setting.Held:
		s.Kind, s.Args = pg.VariableSetKind_VAR_SET_DEFAULT, nil
		return true
	default:
		asked := firstValue(s)
		given := syntax.Must(rule.Limit(s.Name, asked))
		if given != asked {
			s.Args[0] = pg.MakeAConstStrNode(given, -1)
		}
		return given != asked
	}
}

func firstValue(s *pg.VariableSetStmt) string {
	constant := s.Args[0].GetAConst()
	return cmp.Or(constant.GetSval().GetSval(), constant.GetFval().GetFval(), fmt.Sprint(constant.GetIval().GetIval()))
}

// Seed returns the one that a SET gives to random(), or "".
func Seed(s *pg.VariableSetStmt) string {
	if len(s.GetArgs()) != 1 || !strings.EqualFold(s.Name, "seed") {
		return ""
	}
	return firstValue(s)
}
