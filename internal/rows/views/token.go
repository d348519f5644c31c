package views

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// BindSQL gives the current transaction the branch of the token in $1. A second
// line may follow the token, for tine_run.translated.
const BindSQL = `SELECT pg_catalog.set_config('tine.context', pg_catalog.split_part($1, E'\n', 1), true) IS NULL,
	pg_catalog.set_config('tine.translations', pg_catalog.split_part($1, E'\n', 2), true) IS NULL`

// BindSessionSQL does so for the whole session.
const BindSessionSQL = `SELECT tine_run.bind_session(pg_catalog.split_part($1, E'\n', 1), pg_catalog.split_part($1, E'\n', 2))`

// present is the snapshot in which a branch sees its own versions: all but the open end.
const present = schema.Open + ":" + schema.Open + ":"

// Lineage is a view, as the text of the values that its queries take.
type Lineage struct {
	Limited bool // the branch has a MaxBytes of its own, or has met the node's

	Branch    string
	Branches  string // itself and its ancestors short of main, nearest first
	Snapshots string // the cut of each of those
	Cut       string // of main
	Markers   lineage.Markers
	Database  string    // its name, if a branch has created it
	Login     string    // and then that branch's user
	Session   uint32    // the process id that the client has been told
	Handle    branch.ID // by which its sessions' user, channels and advisory locks go
	Discards  int64     // a value of Store.Discards after which the branch was seen to be live
}

// LineageOf flattens the view of a branch other than main.
func LineageOf(view *branch.View) Lineage {
	layers := append(layerList{{int64(view.Branch), present}}, layersOf(view.Ancestors())...)
	root := view
	for root.Parent.Parent != nil {
		root = root.Parent
	}
	l := Lineage{Branch: fmt.Sprint(view.Branch), Branches: layers.branches(), Snapshots: layers.snapshots(), Cut: root.Cut.Rows.Snapshot.String()}
	l.Markers, l.Handle, l.Limited = lineage.MarkersOf(view), view.Handle(), view.MaxBytes != 0
	if view.Database != nil {
		l.Database, l.Login = view.Database.Name, view.Owner().User()
	}
	return l
}

type layer struct {
	branch   int64
	snapshot string
}

type layerList []layer

// layersOf leaves main out.
func layersOf(ancestors iter.Seq2[*branch.View, *branch.Cut]) (layers layerList) {
	for ancestor, cut := range ancestors {
		if ancestor.Parent != nil {
			layers = append(layers, layer{int64(ancestor.Branch), cut.Rows.Snapshot.String()})
		}
	}
	return layers
}

func (l layerList) branches() string {
	return l.array(func(each layer) string { return strconv.FormatInt(each.branch, 10) })
}

func (l layerList) snapshots() string {
	return l.array(func(each layer) string { return `"` + each.snapshot + `"` })
}

func (l layerList) array(element func(layer) string) string {
	elements := make([]string, len(l))
	for i, each := range l {
		elements[i] = element(each)
	}
	return "{" + strings.Join(elements, ",") + "}"
}

// sampleBytes is the least that tine_run.account charges.
const sampleBytes = 256 << 10

// Token signs a branch's context. Its fields, as tine_run.field numbers them, are
// the signature, the four of the lineage, the branch's own schema generation if
// it has one, the bytes that it may write, which are zero for a snapshot, its Discards, the marker of its cut of main, all its Markers, its Session and its Handle.
func (r *Runtime) Token(l Lineage, generation string, maxBytes int64) string {
	allowed := fmt.Sprint(maxBytes)
	if l.Limited && maxBytes != 0 { // see tine_run.begin_write
		allowed = fmt.Sprintf("%+d", max(maxBytes, sampleBytes))
	}
	body := fmt.Sprintf("|%s|%s|%s|%s|%s|%s|%d", l.Branch, l.Branches, l.Snapshots, l.Cut, generation, allowed, l.Discards)
	body += fmt.Sprintf("|%d|%s|%d|%d", l.Markers.Main(), l.Markers, l.Session, l.Handle)
	if l.Login != "" {
		body += "|" + l.Login
	}
	body += "|" + hex.EncodeToString([]byte(l.Database)) // always the last
	signature := sha256.Sum256(append([]byte(body), r.key...))
	return hex.EncodeToString(signature[:]) + body
}

// Sign lets a branch run one of Tine's own statements through tine_run.trusted.
func (r *Runtime) Sign(l Lineage, sql string) string {
	signature := sha256.Sum256(append([]byte(l.Branch+" "+sql), r.key...))
	return hex.EncodeToString(signature[:])
}

// source says where a generated query finds the lineage, as SQL expressions.
type source struct {
	Sealed                           bool   // the query is part of a sealed statement, and not of a view
	Trusted                          bool   // it is in a function with Tine's own rights
	Gate                             string // must pass before any row is returned
	Branch, Branches, Snapshots, Cut string
	Horizon                          string // the oldest transaction that Cut may not see
	Age                              string // of Horizon
	Unhashed                         string // ends a search of the versions
	Seek                             Seek
	Dense                            bool // most rows are read, so the history may be hashed
}

// Probing keeps the planner from hashing all of the branch's versions.
func (s source) Probing(by Seek) source {
	s.Unhashed, s.Seek = "OFFSET 0", by
	return s
}

// fromToken reads each value once for the statement.
var fromToken = source{
	Branch:    "(SELECT tine_run.branch())",
	Branches:  "(SELECT tine_run.field(3)::int8[])::int8[]",
	Snapshots: "(SELECT tine_run.field(4)::pg_snapshot[])",
	Cut:       "(SELECT tine_run.field(5)::pg_snapshot)",
	Horizon:   "(SELECT pg_snapshot_xmin(tine_run.field(5)::pg_snapshot))",
	Age:       "(SELECT tine_run.age_of(pg_snapshot_xmin(tine_run.field(5)::pg_snapshot)))",
}

var fromVariables = source{
	Branch: "tine_own", Branches: "tine_branches", Snapshots: "tine_snapshots", Cut: "tine_cut",
	Horizon: "pg_snapshot_xmin(tine_cut)", Age: "tine_run.age_of(pg_snapshot_xmin(tine_cut))",
}

// Sees is true of a branch's version that is current in one of the lineage's layers.
func (s source) Sees(row string) string {
	snapshot := fmt.Sprintf("(%s)[array_position(%s, %s.tine_branch)]", s.Snapshots, s.Branches, row)
	return fmt.Sprintf("%[1]s.tine_branch = ANY (%[2]s) AND pg_visible_in_snapshot(%[1]s.tine_from, %[3]s) AND NOT pg_visible_in_snapshot(%[1]s.tine_to, %[3]s)",
		row, s.Branches, snapshot)
}

// Old is true only of a live row that main has not changed since the cut.
func (s source) Old(row string) string {
	return fmt.Sprintf("tine_run.precedes(%s.tine_xmin, %s, %s)", row, s.Horizon, s.Age)
}

// After is true of a change to main that the cut does not see.
func (s source) After(row string) string {
	return fmt.Sprintf("%[1]s.tine_to >= %[2]s AND NOT pg_visible_in_snapshot(%[1]s.tine_to, %[3]s)", row, s.Horizon, s.Cut)
}

// Kept is true of a row of the history that the cut sees.
func (s source) Kept(row string) string {
	return fmt.Sprintf("%s AND pg_visible_in_snapshot(%s.tine_from, %s)", s.After(row), row, s.Cut)
}
