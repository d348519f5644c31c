package rewrite

import (
	"context"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/control"
	"github.com/tinedb/tine/internal/rows/sql/recheck"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// The functions of a temporary view, trigger or index are settled when it is made. These checks come before a statement that uses one.

// runBy returns the functions that a query may come to call, also through views.
func (t *Translation) runBy(query *pg.Node, seen map[*schema.View]bool) []*schema.Function {
	runs := reachedIn(t.Catalog, calledIn(query))
	inspect(query, func(n *pg.Node) bool {
		if r := n.GetRangeVar(); r != nil {
			if below := t.Find(schema.Name{Schema: r.Schemaname, Name: r.Relname}).View; below != nil && below.Kind == "v" && !seen[below] {
				seen[below] = true
				runs = append(runs, t.runBy(definition(below), seen)...)
			}
		}
		return true
	})
	return runs
}

// checkTempLookups refuses a statement in which the functions of a temporary view or trigger should find other names than they were translated with.
func (b *Branch) checkTempLookups(ctx context.Context, sql string, statement *Statement, scope Scope) error {
	t := b.translation(ctx, scope, confirmed)
	for user, made := range b.tempUsers {
		later := slices.DeleteFunc(slices.Clone(t.builder.Lookup.Hiding), func(name string) bool { return slices.Contains(made.hiding, name) })
		differs := func(path []string) bool {
			return (len(later) > 0 || !slices.Equal(path, made.path)) &&
				slices.ContainsFunc(made.runs, func(f *schema.Function) bool {
					return t.namesOther(f, views.Lookup{Path: path, Hiding: later}, made.path)
				})
		}
		fires := func(text string) bool { return user.trigger != "" && writesTo(anyWrite, text, user.relation) }
		wrong := differs(t.space.path) && (fires(sql) || user.trigger == "" && readsTempView(parse(sql), user.relation, scope))
		if user.trigger == "" && statement.RunsCode && !wrong && differs(t.space.path) {
			wrong = b.callReadsTempView(sql, user.relation, scope)
		}
		if user.trigger != "" && statement.RunsCode {
			for _, f := range b.calledBy(sql) {
				if path := t.ownPath(f); path != nil && differs(path) {
					wrong = wrong || slices.ContainsFunc(b.setOffBy(f), func(g *schema.Function) bool { return fires(g.Definition) || buildsQuery.MatchString(namingText(g)) })
				}
			}
		}
		if wrong {
			return sqlstate.Hinted(unsupported("using a temporary view or trigger of %s where its functions would find other names than when it was made", user.relation),
				"Create it again, under this search path and after the temporary tables that it should find.")
		}
	}
	return nil
}

// viewsOverSQL lists the temporary views that read one, at any depth.
const viewsOverSQL = `WITH RECURSIVE above (id) AS (
		SELECT pg_catalog.to_regclass(pg_catalog.concat('pg_temp.', pg_catalog.quote_ident($1)))::pg_catalog.oid
		UNION SELECT r.ev_class FROM above, pg_catalog.pg_depend d, pg_catalog.pg_rewrite r
		WHERE d.refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_class'::pg_catalog.regclass AND d.refobjid OPERATOR(pg_catalog.=) above.id
			AND d.classid OPERATOR(pg_catalog.=) 'pg_catalog.pg_rewrite'::pg_catalog.regclass AND r.oid OPERATOR(pg_catalog.=) d.objid)
	SELECT c.relname FROM above, pg_catalog.pg_class c WHERE c.oid OPERATOR(pg_catalog.=) above.id`

// readsTempView reports whether a statement reads a temporary view, perhaps through others.
func readsTempView(statement *pg.Node, view string, scope Scope) bool {
	names := func(name string) bool {
		return contains(statement, func(n *pg.Node) bool { return n.GetRangeVar().GetRelname() == name })
	}
	return statement.GetViewStmt() == nil && reachesTempView(names, view, scope)
}

// callReadsTempView reports likewise of the functions that a statement may come to call.
func (b *Branch) callReadsTempView(sql, view string, scope Scope) bool {
	var texts []string
	for _, f := range b.calledBy(sql) {
		texts = append(texts, namingText(f))
	}
	names := func(name string) bool { return namesRelation(strings.Join(texts, "\n"), name) }
	return texts != nil && parse(sql).GetViewStmt() == nil && reachesTempView(names, view, scope)
}

// reachesTempView reports whether a temporary view is named, or one that reads it.
func reachesTempView(names func(string) bool, view string, scope Scope) bool {
	return names(view) ||
		slices.ContainsFunc(scope.Temp, names) && slices.ContainsFunc(scope.Ask(viewsOverSQL, view), func(row []string) bool { return names(row[0]) })
}

// ownPath returns the search path that a function sets, or nil.
func (t *Translation) ownPath(f *schema.Function) (path []string) {
	if !strings.Contains(f.Definition, setsPath) {
		return nil
	}
	var definition *pg.Node
	_ = attempt(func() { definition = parse(f.Definition) }) // one that cannot be parsed is not run
	for _, n := range definition.GetCreateFunctionStmt().GetOptions() {
		if set := n.GetDefElem().GetArg().GetVariableSetStmt(); strings.EqualFold(set.GetName(), "search_path") {
			path = control.Values(set)
		}
	}
	if i := slices.Index(path, "$user"); i >= 0 {
		path[i] = t.User
	}
	return path
}

// calledBy returns the functions that a text may come to call.
func (b *Branch) calledBy(sql string) []*schema.Function {
	var names []string
	for _, call := range called.FindAllStringSubmatch(sql, -1) {
		names = append(names, identifiers(call[1])...)
	}
	return reachedIn(b.catalog, names)
}

const writtenName = `\s+(?:ONLY\s+)?(?:"?pg_temp"?\.)?("(?:[^"]|"")+"|[\pL_][\pL\d_$]*)`

var (
	newRows  = regexp.MustCompile(`(?i)\b(?:INTO|UPDATE|COPY)` + writtenName)
	anyWrite = regexp.MustCompile(`(?i)\b(?:INTO|UPDATE|COPY|DELETE\s+FROM|TRUNCATE(?:\s+TABLE)?)` + writtenName)
)

func writesTo(write *regexp.Regexp, text, relation string) bool {
	return slices.ContainsFunc(write.FindAllStringSubmatch(text, -1), func(match []string) bool { return slices.Contains(identifiers(match[1]), relation) })
}

// writtenTable matches the table of a write, in any schema.
var writtenTable = regexp.MustCompile(`(?i)\b(?:INTO|UPDATE|DELETE\s+FROM|TRUNCATE(?:\s+TABLE)?)\s+(?:ONLY\s+)?(?:(?:"[^"]+"|[\pL\d_$]+)\.)?("(?:[^"]|"")+"|[\pL_][\pL\d_$]*)`)

// setOffBy returns a function and those that it may come to run, by calls and by the triggers of the tables that they write.
func (b *Branch) setOffBy(f *schema.Function) []*schema.Function {
	names := []string{f.Name.Name}
	for {
		reached, known := reachedIn(b.catalog, names), len(names)
		var written []string
		for _, g := range reached {
			for _, match := range writtenTable.FindAllStringSubmatch(g.Definition, -1) {
				written = append(written, identifiers(match[1])...)
			}
		}
		for _, table := range b.catalog.Tables {
			parts := table.Parts()
			if !slices.ContainsFunc(parts, func(part schema.Partition) bool { return slices.Contains(written, part.Name.Name) }) {
				continue
			}
			for _, part := range parts {
				for _, g := range part.Triggers {
					if !slices.Contains(names, g.Function.Name) {
						names = append(names, g.Function.Name)
					}
				}
			}
		}
		if len(names) == known {
			return reached
		}
	}
}

// preparedSQL lists each temporary table with the functions that its indexes and its partition key have checks of.
const preparedSQL = `SELECT DISTINCT t.relname, pg_catalog.replace(m[1], '''''', ''''), pg_catalog.replace(m[2], '''''', '''')
	FROM pg_catalog.pg_class t LEFT JOIN pg_catalog.pg_index i ON i.indrelid OPERATOR(pg_catalog.=) t.oid,
		pg_catalog.regexp_matches(pg_catalog.concat(pg_catalog.pg_get_indexdef(i.indexrelid), pg_catalog.pg_get_partkeydef(t.oid)),
			$$prepared_unchanged\('((?:[^']|'')*)'::text, '((?:[^']|'')*)'::text\)$$, 'g') m
	WHERE t.relnamespace OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema()`

// checkTempIndexes repeats those checks before a write. PostgreSQL makes them only once, and keeps the expression without them.
func (b *Branch) checkTempIndexes(sql string, scope Scope) error {
	texts, executes := sql, false
	for _, f := range b.calledBy(sql) {
		texts += "\n" + f.Definition
		executes = executes || buildsQuery.MatchString(namingText(f))
	}
	mayWrite := func(name string) bool { return executes || writesTo(newRows, texts, name) }
	if !slices.ContainsFunc(scope.Temp, mayWrite) {
		return nil
	}
	var checks []string
	for _, row := range scope.Ask(preparedSQL) {
		if mayWrite(row[0]) {
			checks = append(checks, recheck.Unreplaced(schema.Name{Schema: row[1], Name: row[2]}))
		}
	}
	if checks != nil && len(scope.Ask(`SELECT CASE WHEN pg_catalog.set_config('tine.context', pg_catalog.split_part($1, E'\n', 1), true) IS NOT NULL
		THEN `+strings.Join(checks, " AND ")+` END`, b.Token)) == 0 { // the session has the server's own error
		return unsupported("writing a temporary table whose index or partition key runs a function that main has changed")
	}
	return nil
}
