package ddl

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A holding is an open transaction in a scratch database, with the objects that it has made so far. A migration's next
// statement mostly needs what the last one left, so the transaction stays open for a moment.
//
// It holds exactly the objects whose digests it lists. It serves a catalog only if that has all of them, so nothing
// of another branch's, or of a change that was rolled back, can be in a statement's way or be seen by it.
type holding struct {
	conn       *pgx.Conn
	began      time.Time
	user       branch.ID // the last
	around     *surroundings
	schemas    []*schema.Namespace // all of its catalog's
	extensions []schema.Extension  // likewise
	made       map[string]bool     // those of them that it has
	objects    map[digest]*held
	// tainted is set once the user's code may have run, or could next. That can change what no digest shows, so the holding ends.
	tainted bool

	settings map[string]string // of the user's, if they are in force
	known    *undescribed      // if nothing has been loaded since
}

type held struct {
	bare      bool
	described *description // nil until it is first watched
}

// description is an object of a scratch database, in the JSON of tine.describe.
type description struct {
	Kind string
	OID  uint32
	Text json.RawMessage
}

// undescribed is the result of tine.undescribed.
type undescribed struct {
	Extensions, Labels string
	Temporary, Storage int
	NextOID            uint32
}

// A holding takes locks and holds back the server's oldest transaction, so it stays small and short.
const (
	mostHeld    = 100
	longestHold = 3 * time.Second
	longestRest = 200 * time.Millisecond
)

// serves reports whether a statement with this selection can go on from here.
func (h *holding) serves(l loan) bool {
	sameSchema := func(a, b *schema.Namespace) bool { return a.Name == b.Name && a.Comment == b.Comment }
	if l.solitary || !slices.Equal(h.around.extensions, l.around.extensions) || !slices.EqualFunc(h.schemas, l.everySchema, sameSchema) ||
		!slices.Equal(h.extensions, l.Extensions) {
		return false
	}
	found := 0
	for _, links := range l.links {
		if h.objects[links.digest] != nil {
			found++
		}
	}
	return found == len(h.objects)
}

// FindOperators lets a definition find the operators of extensions' types where it cannot name their schema, as in JOIN USING.
const FindOperators = `SELECT set_config('search_path', concat_ws(',', 'pg_catalog', string_agg(DISTINCT extnamespace::regnamespace::text, ','), 'pg_temp'), true)
	FROM pg_extension WHERE EXISTS (SELECT FROM pg_operator WHERE oprname = '=' AND oprnamespace = extnamespace)`

// load makes what a selection has and the holding lacks.
func (h *holding) load(ctx context.Context, sel *selection) error {
	lacking := &schema.Catalog{}
	var later []string
	for _, namespace := range sel.Schemas {
		if !h.made[namespace.Name] {
			lacking.Schemas, h.made[namespace.Name] = append(lacking.Schemas, namespace), true
		}
	}
	for _, o := range objectsOf(sel.Catalog) {
		has, asBare := h.objects[linksOf(o).digest], sel.presence[o] == asBare && bare(o) != o
		switch {
		case has == nil && asBare:
			add(lacking, bare(o))
		case has == nil:
			add(lacking, o)
		case has.bare && !asBare:
			later = append(later, clothe(o)...)
		default:
			continue
		}
		h.objects[linksOf(o).digest] = &held{bare: asBare}
	}
	migration := (&builder{from: &schema.Catalog{}, to: lacking, faithful: true}).build()
	script := slices.Concat(migration.Before, migration.After, later)
	if len(script) == 0 {
		return nil
	}
	uninline(script, sel.Functions)
	h.settings, h.known = nil, nil
	const reset = "RESET ALL; SET LOCAL check_function_bodies = off" // afterwards too, since a function that an index folds can change settings
	_, err := h.conn.Exec(ctx, reset+";\n"+FindOperators+";\n"+strings.Join(script, ";\n")+";\n"+reset)
	if cause, ok := errors.AsType[*pgconn.PgError](err); ok && cause.Code[:2] == "42" {
		refusal := refuse("this part of the schema cannot be changed")
		refusal.Detail = "It depends on something that Tine does not version: " + cause.Message + "."
		return refusal
	}
	return err
}

var plansExpression = lazy.Compile(`(?s)^(?:CREATE (?:UNLOGGED )?|ALTER )TABLE .*(?:CHECK|GENERATED ALWAYS AS) \(`)

// uninline keeps PostgreSQL from reading the bodies of SQL functions as it plans a check or a generated column, since their names
// may need a session's search path. An index must be left alone: ON CONFLICT finds it by its inlined form.
func uninline(script []string, functions []*schema.Function) {
	for i, statement := range script {
		if len(functions) == 0 || !plansExpression.MatchString(statement) {
			continue
		}
		named := mentions(statement)
		for _, f := range functions {
			if f.Language == "sql" && f.Kind == "f" && !f.SecurityDefiner && slices.Contains(named, f.Name) && !slices.Contains(script[i:], strings.TrimSpace(f.Definition)) {
				alter := "ALTER " + signature(f) + " SECURITY "
				script[i] = alter + "DEFINER;\n" + script[i] + ";\n" + alter + "INVOKER"
			}
		}
	}
}

// clothe returns the statements that give a bare table the rest of itself.
func clothe(o object) []string {
	b := &builder{}
	for _, p := range partsOf(o) {
		if p.key != nil || p.kind == kindTrigger {
			b.after("%s", p.create)
			b.comment(p.commentTargets()[0], "", p.comments[0])
		}
	}
	for _, t := range carried(o) {
		if t.ofPolicy() {
			b.after("%s", t.load())
		}
	}
	return b.After
}

// adopt puts the user's settings in force.
func (h *holding) adopt(ctx context.Context, path []string, users map[string]string) error {
	quoted := make([]string, len(path))
	for i, name := range path {
		quoted[i] = schema.Quote(name)
	}
	settings := map[string]string{"search_path": strings.Join(quoted, ","), "check_function_bodies": "on"}
	maps.Copy(settings, users)
	if maps.Equal(settings, h.settings) {
		return nil
	}
	if h.settings != nil {
		if _, err := h.conn.Exec(ctx, "RESET ALL"); err != nil {
			return err
		}
	}
	h.settings = settings
	_, err := h.conn.Exec(ctx, `SELECT set_config(key, value, true) FROM jsonb_each_text($1)`, settings)
	return err
}

// describeWatched describes what a statement may change, and with schemas those too.
func (h *holding) describeWatched(ctx context.Context, sel *selection, schemas bool) (all []description, err error) {
	var names []schema.Name
	unknown := map[string]*held{}
	for _, o := range objectsOf(sel.Catalog) {
		switch has := h.objects[linksOf(o).digest]; {
		case sel.presence[o] != watched:
		case has.described != nil:
			all = append(all, *has.described)
		default:
			names, unknown[signature(o)] = append(names, o.Head().Name), has
		}
	}
	if names == nil && !schemas {
		return all, nil
	}
	var found []description
	if err := h.conn.QueryRow(ctx, `SELECT tine.describe_named($1, $2)`, append([]schema.Name{}, names...), schemas).Scan(&found); err != nil {
		return nil, err
	}
	for _, d := range found {
		alone, err := catalogOf([]description{d})
		if err != nil {
			return nil, err
		}
		if objects := objectsOf(alone); len(objects) == 1 && unknown[signature(objects[0])] != nil {
			unknown[signature(objects[0])].described = &d
		}
		if !slices.ContainsFunc(all, func(other description) bool { return other.OID == d.OID }) {
			all = append(all, d)
		}
	}
	return all, nil
}

func (h *holding) undescribedNow(ctx context.Context, search bool) (now undescribed, err error) {
	if h.known != nil && !search {
		return undescribed{Extensions: h.known.Extensions, Temporary: h.known.Temporary, NextOID: h.known.NextOID}, nil
	}
	err = h.conn.QueryRow(ctx, `SELECT tine.undescribed($1)`, search).Scan(&now)
	return now, err
}

// describeSince describes again what is left of some objects, and whatever has been made since before.
func (h *holding) describeSince(ctx context.Context, oids []uint32, before undescribed, search bool) (now []description, after undescribed, err error) {
	err = h.conn.QueryRow(ctx, `SELECT tine.describe_since($1, $2), tine.undescribed($3)`, oids, before.NextOID, search).Scan(&now, &after)
	h.known = &after
	return now, after, err
}

// note lists the objects as a statement has left them.
func (h *holding) note(t *trial, sel *selection, now []description) {
	before, after := bySerial(t.before), bySerial(t.after)
	originals := map[string]object{}
	for _, o := range objectsOf(sel.Catalog) {
		originals[signature(o)] = o
	}
	for oid, was := range before {
		if original := originals[signature(was)]; original != nil && !reflect.DeepEqual(was, after[oid]) {
			delete(h.objects, linksOf(original).digest)
		}
	}
	for _, d := range now {
		if o := after[d.OID]; o != nil && !reflect.DeepEqual(before[d.OID], o) {
			h.objects[digestOf(o)] = &held{described: &d}
		}
	}
}

// catalogOf decodes descriptions, in the order of their OIDs.
func catalogOf(descriptions []description) (*schema.Catalog, error) {
	c := &schema.Catalog{}
	for _, d := range slices.SortedFunc(slices.Values(descriptions), func(a, b description) int { return cmp.Compare(a.OID, b.OID) }) {
		var target any
		switch d.Kind {
		case "schema":
			c.Schemas = append(c.Schemas, new(schema.Namespace))
			target = c.Schemas[len(c.Schemas)-1]
		default:
			o := blank[d.Kind]()
			add(c, o)
			target = o
		}
		if err := json.Unmarshal(d.Text, target); err != nil {
			return nil, err
		}
	}
	return c, nil
}

var blank = map[string]func() object{
	"table":    func() object { return new(schema.Table) },
	"view":     func() object { return new(schema.View) },
	"function": func() object { return new(schema.Function) },
	"sequence": func() object { return new(schema.Sequence) },
	"type":     func() object { return new(schema.Type) },
}
