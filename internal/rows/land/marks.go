package land

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A merge pairs rows by key, and a key need not keep its row. Marks say where it has not.
//
// A branch has them in the tine_extra of its versions, under their names. Each holds the id of the transaction that made it,
// and after a merge also the origin of the version that brought it. Those that a merge stored before format 7 hold null.
// Main has them among its origins, with a tine_after of -1 less the mark. Its history tells which keys it has renewed itself.
//
// A revert takes each row back, and marks that too. To a side that has seen neither it nor its merge, the key has kept its row.
// So a branch's revert adds to each mark its merge's transaction, and that of the mark before. Main's stores those with a tine_after of -9.
//
// Any row that a branch wrote in format 6 may have been renewed. Its mark has a sixth field, and only keeps it from being joined.
// Merges pass that on as doubted.
type marks int

const (
	moved   marks = 1 << iota // a row has left the key, for another
	arrived                   // a row has come to it, from another
	renewed                   // its row was deleted, so one that it has now is another

	doubted marks = 16 // it may have been renewed

	anyMarks = moved | arrived | renewed
)

var markNames = map[marks]string{moved: "tine_moved", arrived: "tine_arrived", renewed: "tine_renewed"}

func (m marks) has(some marks) bool { return m&some != 0 }

// markReader reads the marks that one side has and the other has not seen. It is the argument of the templates in marks.sql.
type markReader struct {
	stretch
	Seen lineage.Writes
	// Lasting says that Seen may hold writes which never landed, so that a mark counts for as long as its version does, unless it is Inherited.
	Lasting   bool
	Inherited lineage.Layers
	OnMain    bool // the side may have such writes of main's
	Doubting  bool // it reads just the marks that are in doubt
	Passing   bool // it reads those too, as doubted
	// Other, if it has a Table, is the other side. The marks of a merge and of its revert then cancel, where that side has had neither.
	// They must still be passed on, for the sake of one that has had only the merge.
	Other lineage.Table
	Own   lineage.Layers // all of this side's, if so
}

// OurMarks returns the source's reader.
func (l *landing) OurMarks() markReader {
	main := l.OnMain()
	r := markReader{stretch: main, Seen: l.Settled(), Lasting: l.marksLast(), Inherited: l.Theirs.Layers, OnMain: main.HasMain()}
	r.Rows.Layers = l.Ours.Layers
	return r
}

// PassedMarks is OurMarks with all that the landing gives the target.
func (l *landing) PassedMarks() markReader {
	r := l.OurMarks()
	r.Passing = true
	return r
}

func (l *landing) marksLast() bool { return l.declined != nil || l.since }

// TheirMarks returns the target's.
func (l *landing) TheirMarks() markReader {
	return markReader{stretch: l.Unknown(), Seen: l.Seen, OnMain: l.Theirs.Layers.IsMainNow() || l.Unknown().HasMain()}
}

// OurNetMarks is OurMarks by the target's keys, without those that cancel.
func (l *landing) OurNetMarks() markReader {
	r := l.OurMarks()
	r.Of, r.Other, r.Own = l.Theirs.Table, l.Theirs, l.Source.Layers
	return r
}

// TheirNetMarks is TheirMarks without them.
func (l *landing) TheirNetMarks() markReader {
	r := l.TheirMarks()
	r.Other, r.Own = l.Source, l.Theirs.Layers
	return r
}

// InDoubt returns a reader of the marks that are.
func (r markReader) InDoubt() markReader {
	r.Doubting, r.Passing, r.Other = true, false, lineage.Table{}
	return r
}

// Unseen returns the layers of branches that may have some.
func (r markReader) Unseen() lineage.Layers { return r.Rows.Layers.Branches().Beyond(r.Seen.Floors()) }

// MainsRows returns what the side has of main.
func (r markReader) MainsRows() lineage.Table { return mainsPart(r.Rows) }

func mainsPart(rows lineage.Table) lineage.Table {
	return lineage.Table{Table: rows.Table, Layers: lineage.Layers{rows.Layers.Main()}}
}

// In is SQL for those of one version.
func (r markReader) In(version string) string {
	if r.Passing {
		r.Passing = false
		return fmt.Sprintf("(%s | %s * %d)", r.In(version), r.InDoubt().In(version), doubted/renewed)
	}
	return marksIn(version, func(field func(int) string) string {
		kind := fmt.Sprintf("(%s IS NOT NULL) = %t AND ", field(6), r.Doubting)
		if r.Lasting {
			return kind + "NOT " + r.Inherited.Has(version+".tine_branch", field(1)+"::xid8")
		}
		return kind + fmt.Sprintf("NOT %s AND NOT %s", r.Seen.Has(version+".tine_branch", field(1)+"::xid8"), r.Seen.Has(field(2)+"::int8", field(3)+"::xid8"))
	})
}

// Unreverted is In without the marks of a revert whose merge the other side has not seen, if it has seen the mark before that.
func (r markReader) Unreverted(version string) string {
	return r.In(version) + " & " + marksIn(version, func(field func(int) string) string {
		seen := func(i int) string { return r.Seen.Has(version+".tine_branch", field(i)+"::xid8") }
		return fmt.Sprintf("%s IS NULL OR %s OR %s IS NOT NULL AND NOT %s", field(4), seen(4), field(5), seen(5))
	})
}

// UndoesOwn reports whether it is a revert whose marks can name the merge. After a relocation that has another server's id, so they never cancel.
func (l *landing) UndoesOwn() bool { return l.Undo != nil && l.Undo.Before.Branch == l.Left.Branch }

// UndoneMarks is SQL for those that the merge which a revert undoes gave to its version m.
func (l *landing) UndoneMarks() string {
	return marksIn("m", func(field func(int) string) string {
		return fmt.Sprintf("(%s = '%d') IS NOT FALSE", field(1), l.Undo.Rows.Xid)
	})
}

// marksIn is SQL for the marks of a version that count, given SQL for each field of what one holds.
func marksIn(version string, counts func(field func(int) string) string) string {
	var terms []string
	for _, mark := range []marks{moved, arrived, renewed} {
		field := func(i int) string {
			return fmt.Sprintf("nullif(split_part(%s.tine_extra ->> '%s', ' ', %d), '')", version, markNames[mark], i)
		}
		terms = append(terms, fmt.Sprintf("CASE WHEN %s.tine_extra ? '%s' THEN (%s)::int * %d ELSE 0 END", version, markNames[mark], counts(field), mark))
	}
	return "(" + strings.Join(terms, " | ") + ")"
}

// MarkNames returns the name of each mark.
func (*landing) MarkNames() map[marks]string { return markNames }

// WithMarks returns the landing with a column tine_marks in each of its rows, whether or not any is marked.
func (l *landing) WithMarks() *landing {
	with := *l
	with.Marks = anyMarks
	return &with
}

// allMarks is SQL for the marks of all its rows together.
func (l *landing) allMarks() string {
	marked := l.WithMarks()
	marked.OnlyMarked = true
	return render("all marks", marked)
}

// findMarks notes which marks each landing brings.
func (ck *checker) findMarks(ctx context.Context) error {
	var batch pgx.Batch
	for _, l := range ck.landings {
		if len(l.Theirs.Key) > 0 && !l.whole {
			batch.Queue(l.allMarks()).QueryRow(func(row pgx.Row) error { return row.Scan(&l.Marks) })
		}
	}
	if batch.Len() == 0 {
		return nil
	}
	return ck.conn.sendBatch(ctx, &batch)
}

// markMain stores the marks that a landing brings to main. A branch gets them with its versions.
func (tx *transaction) markMain(ctx context.Context, l *landing) error {
	if !tx.target.IsMainNow() {
		return nil
	}
	var statements []string
	if l.Marks != 0 {
		statements = append(statements, render("mark main", l))
	}
	if l.Marks != 0 && l.Undo != nil {
		statements = append(statements, render("mark what is restored", l))
	}
	if len(l.Theirs.Key) > 0 && !l.whole && (l.Undo != nil || tx.replace[l.Theirs.OID]) {
		statements = append(statements, render("mark the same rows", l))
	}
	if l.replacesKeys() {
		statements = append(statements, render("mark a whole table", tx.wholeMarks(l)))
		if tx.marksAreComplete(l) {
			statements = append(statements, render("mark the rest of a whole table", l))
		}
	}
	return tx.exec(ctx, statements)
}

// markCopy is markMain for a table that lands whole in a branch.
func (tx *transaction) markCopy(ctx context.Context, l *landing) error {
	if tx.target.IsMainNow() || !l.replacesKeys() {
		return nil
	}
	return tx.exec(ctx, []string{render("mark a copy", tx.wholeMarks(l))})
}

// replacesKeys reports whether a merge lands a table whole, and it had a key before too.
func (l *landing) replacesKeys() bool {
	return len(l.Theirs.Key) > 0 && l.whole && l.Undo == nil && l.Base.Table != nil && len(l.Base.Key) > 0
}

// wholeMarks is the argument of the templates that mark such a table.
type wholeMarks struct {
	Landing     *landing
	Generations []markReader
}

// Spelling returns a search for the source's row by a key of one generation, if the two can be compared and may be spelled differently.
func (w wholeMarks) Spelling(of markReader) lineage.Lookup {
	if l := w.Landing; l.Respells() && slices.EqualFunc(of.Rows.KeyColumns(), l.Ours.KeyColumns(), holdsKeys) {
		return l.Source.KeyedAs(of.Rows.Table)
	}
	return lineage.Lookup{Of: of.Rows.Table}
}

func (tx *transaction) wholeMarks(l *landing) wholeMarks {
	unseen := newLanding(tx.plan, l.Ours.Table, nil, l.Theirs).OurMarks()
	return wholeMarks{l, append(unseen.inGenerations(tx.generations[l.Ours.ID]), unseen.inGeneration(l.Base.Table), unseen)}
}

// marksAreComplete reports whether each key of a table that lands whole has kept its row, unless it has been marked.
// A truncation leaves no marks, nor does a change to the key's columns, nor a copy that a merge has made in a branch.
func (tx *transaction) marksAreComplete(l *landing) bool {
	return tx.plan.Untouched && len(l.Source.Layers) == 2 && l.Ours.Emptied == 0 &&
		slices.EqualFunc(l.Ours.KeyColumns(), l.Base.KeyColumns(), func(c, was *schema.Column) bool {
			return l.Ours.ColumnID(c) == l.Base.ColumnID(was) && c.Stored == was.Stored && c.Converted == was.Converted
		})
}
