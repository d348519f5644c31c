package rewrite

// A routine's copy serves all branches and all values, for as long as its schema lasts. So main's plan of each of its statements is
// asked for once, as the copy is made, with values that the planner does not know. The session may not be free to ask, and so
// one of Tine's connections does, with the branch role's rights and only for a statement that runs none of the user's code.

import (
	"context"
	"log/slog"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/views"
)

// routinePatience bounds the planning of one statement.
const routinePatience = 2 * time.Second

// prepareSteered is prepare for a routine's statement, whose tables it then gives their forms.
func (t *Translation) prepareSteered(statement *pg.Node) {
	var given *shape.Advice
	if t.Site != analysis.Definition && !fault.Slow("steered") && contains(statement, func(n *pg.Node) bool { return n.GetRangeVar() != nil }) {
		if err := attempt(func() { given = t.routineAdvice(clone(statement)) }); err != nil { // its translation reports what is wrong with it
			slog.Debug("a routine's statement keeps the general forms", "error", err)
		}
	}
	if given == nil {
		t.prepare(statement)
		return
	}
	t.spellOut(statement)
	t.prepare(statement)
	if len(t.placed) == 0 {
		t.form = shape.Form{Advice: given, Layers: views.AnyLayers}
		t.adopt(shape.Steer(statement, t.shapeInput()))
	}
}

// routineAdvice takes a spare copy, and returns nil if it needs none or can have none.
func (t *Translation) routineAdvice(statement *pg.Node) *shape.Advice {
	u := t.inside(t.Site, t.Path)
	u.objects.Variables, u.Hiding, u.cursor, u.opens = t.objects.Variables, t.Hiding, t.cursor, t.opens
	u.expandViews(statement)
	u.Bind(statement)
	tables := shape.Unsettled(statement, &u.Statement)
	if tables == nil || !u.hideValues(statement) {
		return nil
	}
	shape.AssumePages(statement)

	b, r := *t.branch, t.branch.rewriter
	b.space = t.space
	question := &advised{Question: shape.Question{Tables: tables}, text: deparse(statement), path: t.Path, spelled: true}
	sizes, largest := r.sizesOf(t.Context, tables)
	key := adviceKey{space: t.space, text: question.text + "\x00" + quoteAll(t.Path), sizes: sizes}
	known, ok := r.advice.GetIfPresent(key)
	if !ok {
		ctx, cancel := context.WithTimeout(t.Context, routinePatience)
		defer cancel()
		// The tables may yet grow. Until they have, their plan says only which index could serve.
		small := largest < r.options.LongRead
		known = b.askAdvice(t.Context, question, nil, Scope{Ask: askNothing}, confirmed, func(outline string) string {
			answer, _ := r.runtime.Outline(ctx, outline, small, t.Path) // which is only advice
			return answer
		})
		r.advice.Set(key, known)
	}
	return known.Advice
}

// hideValues puts a parameter in the place of each variable, and of each call of the user's functions. It reports whether no code of the user's is left.
func (t *Translation) hideValues(statement *pg.Node) (clean bool) {
	params, clean := int32(0), true
	usersCode := func(f *bind.Function) bool { return f.Users }
	inspect(statement, func(n *pg.Node) bool {
		known := t.Bound.Of(n)
		kind := known.Type
		switch parts := nameParts(n.GetColumnRef().GetFields()); {
		case n.GetRangeFunction() != nil && contains(n, func(part *pg.Node) bool { return len(t.Bound.Of(part).Routines) > 0 }):
			clean = false
			return false
		case known.Variable:
			kind = t.objects.Variables.Named(parts)
		case n.GetParamRef() != nil, len(known.Routines) > 0 && !slices.ContainsFunc(known.Routines, func(f *schema.Function) bool { return f.Kind != "f" }):
		default:
			clean = clean && len(known.Routines) == 0 && !slices.ContainsFunc(slices.Concat(known.Runs, known.Casts), usersCode) && (n.GetTypeCast() == nil || !known.Own)
			return true
		}
		params++
		n.Node = pg.MakeParamRefNode(params, -1).Node
		if kind != nil && kind.Schema == "pg_catalog" && !kind.Own && kind.Kind != "p" {
			n.Node = expression("$1::"+kind.SQL(), &pg.Node{Node: n.Node}).Node
		}
		return false
	})
	return clean
}
