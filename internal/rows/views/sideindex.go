package views

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/schema"
)

// An index that a branch adds cannot be built on main's table or on the shared versions, whose other writers would pay for it. So the
// indexed columns are copied, with their keys, into a table that has that index and that siblings share: main's rows and history
// once for a cut, and a branch's versions whenever it has committed many more.
//
// What must hold: a side index only says where to look. It has an entry for every row of main's that a cut sees, up to the snapshot that
// it records, and for every version of a branch, but for those of the transactions that it records as that branch's gaps.
// Stale entries lead to rows that the query's own conditions reject. A statement reads the gaps from the versions themselves, in the entries' snapshot.
// It checks the snapshot against its cut, and does without the index if that falls short.

// A SideIndex is the definition of one.
type SideIndex struct {
	Columns []*schema.Column // that it names
	Using   string           // what follows the table in CREATE INDEX, with fields for names
	Layered bool             // it is a b-tree that begins with the branch. No other holds versions.
	First   *schema.Column   // the first key of such a one, if that is a column
	// Common means that it is of just one of main's columns. Main's schema bounds their number, so they are kept with its generation, where
	// siblings that each ran the same migration find them. They count their users, and are emptied when they have none and room is short.
	Common bool
}

// Sparse reports whether rows with no First value are left out. In a column that a branch has just added, those are all of main's.
func (s SideIndex) Sparse() bool { return s.First != nil && s.First.Extra }

// Lag is the number of a branch's versions from which they are copied. Reading so many costs about as much as the rest of a lookup.
func (SideIndex) Lag() int { return 500 }

func (s SideIndex) identity() string { return s.Using }

// Room is the number of bytes, in all of a server's, beyond which none is filled. One that is not Common also counts against the limit of the branch that fills it.
func (SideIndex) Room() int64 { return 10 << 30 }

// An Aside is a search that a side index can answer. Its conditions are on a row tine_u, with the fields of the index's columns.
type Aside struct {
	Index   SideIndex
	Safe    []string // conditions that are harmless on any row
	Unsafe  []string // those that are so only on a row for which the index's keys can be computed
	Partial bool     // which a row that the branch sees may not be
	Joins   []Join
	Order   *Order // by the index's First
	Leads   bool   // a condition is on the first key
	Equates bool   // and is a Safe equality, or one of Joins
}

// A Join says that a column has one of the values that a few rows of another table have.
type Join struct {
	Column, Given *schema.Column
	Table         *schema.Table
	By            Aside // which finds those rows. It has no Index if one of main's serves.
}

// Harmless is all of the conditions but the Unsafe, inside the template "indexed aside". Where is all of them.
func (a *Aside) Harmless() string {
	terms := append([]string{"true"}, a.Safe...)
	for n, join := range a.Joins {
		terms = append(terms, fmt.Sprintf("tine_u.%s = ANY ((TABLE tine_joined%d)::%s[])", join.Column.Field, n, join.Given.Stored))
	}
	return strings.Join(terms, " AND ")
}

func (a *Aside) Where() string {
	return strings.Join(append([]string{a.Harmless()}, a.Unsafe...), " AND ")
}

// Risky is the rest of the conditions, if they can be tested on any row that the branch sees.
func (a *Aside) Risky() string {
	if a.Partial {
		return ""
	}
	return strings.Join(a.Unsafe, " AND ")
}

// Ranges are conditions that the index can answer, of which each of the first rows in Order meets one.
func (a *Aside) Ranges() []string {
	o := a.Order
	if o == nil {
		return []string{"true"}
	}
	ranges := []string{fmt.Sprintf("tine_u.%s %s (TABLE tine_bound)", o.Column.Field, o.NotAfter())}
	if o.NullsFirst {
		ranges = append(ranges, fmt.Sprintf("tine_u.%s IS NOT DISTINCT FROM NULL", o.Column.Field))
	}
	if a.Leads { // as on the last page
		ranges = append(ranges, "NOT EXISTS (TABLE tine_bound)")
	}
	return ranges
}

// Joined is an array of the values that a Join gives, in a statement that has a Read.
func (t table) Joined(in Read, join Join) string {
	read, terms := Read{Params: in.Params, Few: true}, append([]string{"true"}, join.By.Safe...)
	if join.By.Index.Using != "" {
		read.Aside = &join.By
	}
	for _, further := range join.By.Joins {
		terms = append(terms, fmt.Sprintf("tine_u.%s = ANY (%s)", further.Column.Field, t.Joined(in, further)))
	}
	return fmt.Sprintf("ARRAY(SELECT tine_u.%s FROM (%s) tine_u (%s) WHERE %s)",
		join.Given.Field, t.b.Inline(join.Table, read), each(t.b.table(join.Table).All(), "@field", ", "), strings.Join(terms, " AND "))
}

// ByKeys is the Read of a few rows by a condition on their keys, in the same statement. ByKey is that of one.
func (r Read) ByKeys() Read { return Read{Params: r.Params, Few: true} }

func (r Read) ByKey(value string) Read { return Read{Params: r.Params, Key: []string{value}} }

// Most is the number of rows from which a scan is as quick as finding each by its key.
func (Aside) Most() int { return 5000 }

// SideIndex names one, which is empty until Fill has been called.
func (t table) SideIndex(index SideIndex) string {
	define := func(self string) string {
		return render("side index", table{Table: t.Table, b: t.b, Self: self, Arg: index})
	}
	var found schema.Name
	if index.Common {
		found = schema.Name{Schema: t.b.Inherited, Name: fmt.Sprint("side_index", t.ID, "_", digest(strings.ReplaceAll(define(""), bodyQuote, "")))}
		t.b.require(found, func(o *object) { o.definition = define(found.Schema + "." + found.Name) })
	} else { // it outlasts a change to the table's other columns
		found = t.b.share(fmt.Sprint("side_index", t.ID), index.identity(), &schema.Table{ID: t.ID}, define)
	}
	name := found.Schema + "." + found.Name
	t.b.needs[need{table: t.ID, sideIndex: name}] = true
	return name
}

// SideIndex names one of a table's likewise.
func (b *Builder) SideIndex(t *schema.Table, index SideIndex) string {
	return b.table(t).SideIndex(index)
}

// SideIndexes gives the ID of the table of each that is among the needs, by its name.
func (needs Needs) SideIndexes() map[string]int64 {
	tables := map[string]int64{}
	for n := range needs {
		if n.sideIndex != "" {
			tables[n.sideIndex] = n.table
		}
	}
	return tables
}

// uniqueAside is a unique index that a branch has added, with its stand-in.
type uniqueAside struct {
	unique
	Side SideIndex
}

func (u uniqueAside) identity() string { return u.unique.identity() }

func (u unique) aside() (_ uniqueAside, ok bool) {
	if len(u.t.Key) == 0 || u.IsKey() || u.Excludes() || u.NullsNotDistinct || u.t.PartitionBy != "" {
		return uniqueAside{}, false
	}
	side, ok := u.t.b.translator.SideIndex(u.t.Table, u.Index)
	return uniqueAside{u, side}, ok
}

// Candidates is a subquery for the rows that may have an entry, given the "probe aside" and the keys that it has found.
func (u unique) Candidates(probe, keys string) string {
	key, barrier := u.t.Keys()[0], ""
	if u.Predicate != "" || slices.ContainsFunc(u.Keys, func(k schema.IndexKey) bool { return k.Column == "" }) {
		barrier = "OFFSET 0" // the index's expressions may be evaluated only on rows that are known to be visible
	}
	return fmt.Sprintf("(SELECT * FROM %s_fresh UNION ALL SELECT * FROM %s tine_t WHERE pg_catalog.cardinality(%s) > 0 AND tine_t.%s %s ANY (%[3]s) %[6]s)",
		probe, u.t.ByKey(), keys, schema.Quote(key.Name), key.Equal, barrier)
}

// longestFill bounds the time for which a copy holds back the server's oldest transaction.
const longestFill = 10 * time.Minute

// An Obstacle is what kept a side index from being filled, if anything did.
type Obstacle string

// The obstacles. Fill waits out the last.
const (
	NoRoom    Obstacle = "room"
	OverLimit Obstacle = "limit"
	busy      Obstacle = "busy" // someone else is filling it for the first time
)

// Fill makes a side index cover what a branch sees, unless the lineage has written fewer versions than least.
// It gives up once the branch is discarded. Unless allowed is zero, it is the branch's limit on bytes.
func (r *Runtime) Fill(ctx context.Context, user branch.ID, name string, l Lineage, least, allowed int64) (Obstacle, error) {
	ctx, cancel := context.WithTimeout(ctx, longestFill)
	defer cancel()
	go func() {
		defer cancel()
		for gone := false; !gone; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
				gone, _ = ask.One[bool](context.WithoutCancel(ctx), r.store.Pool(), `SELECT tine.fenced($1)`, user) // asked again in a second
			}
		}
	}()
	for tries := 1; ; tries++ {
		obstacle, err := ask.One[Obstacle](ctx, r.store.Pool(), "CALL "+name+"_fill($1::text::pg_snapshot, $2::text::int8[], $3::text::pg_snapshot[], $4, $5, nullif($6::int8, 0), '')",
			l.Cut, l.Branches, l.Snapshots, least, user, allowed)
		// The first attempt that finds no room makes some.
		if again := obstacle == busy || obstacle == NoRoom && tries == 1; err != nil || !again {
			return obstacle, err
		}
		if !retry.Sleep(ctx, 50*time.Millisecond) {
			return "", ctx.Err()
		}
	}
}
