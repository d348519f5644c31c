package ddl

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// trial is a statement's effect on a scratch database. Its objects have that database's OIDs and fields.
type trial struct {
	*outcome
	loaded        *schema.Catalog // the originals of before
	before, after *schema.Catalog
	missing       map[*schema.Column]string // of after's new columns
}

// outcome is what a scratch database said of a statement. It names no branch's objects, so branches can share it. It never changes.
type outcome struct {
	tag        string
	notices    []*pgconn.Notice
	was, now   []description    // of what was watched, and of that and what is new
	values     map[place]string // that new columns have in the rows before them
	passing    bool             // one of those is not a constant's
	converted  uint32           // the table whose columns it converts
	refreshed  uint32           // the materialized view that it refreshes
	created    schema.Extension
	reassigned uint32           // the table whose policy it gives to roles that the scratch database was not told of
	granted    []uint32         // the objects whose rights it changes
	members    []schema.Grant   // and the extensions' among them, which the scratch database cannot mark
	relabelled bool             // it changed a name or a comment
	restarted  map[uint32]int64 // the next value of each sequence that it set
}

type place struct {
	table uint32
	field string
}

// try finds a statement's effect, from an earlier trial if there has been one like it.
func (p *Planner) try(ctx context.Context, r Request, s *statement) (*trial, error) {
	around, err := p.surroundings(ctx, !s.solitary && r.Own != "")
	if err != nil {
		return nil, err
	}
	sel := relevant(around.loadable(r.Catalog), s)
	var t *trial // of this branch's own attempt, if it makes one
	l := loan{r.Branch, sel, around, s.solitary, r.hasCustomSettings()}
	o, err := p.recall(ctx, r, s, l, func() (o *outcome, err error) {
		err = p.lend(ctx, l, func(h *holding) error {
			o = &outcome{values: map[place]string{}, restarted: map[uint32]int64{}}
			t, err = (&attempt{outcome: o, holding: h, Request: r, s: s, sel: sel}).run(ctx)
			return err
		})
		return o, err
	})
	if err != nil {
		return nil, err
	}
	if t == nil {
		t, err = o.trial(sel)
	}
	if err == nil && o.relabelled && s.labels && reflect.DeepEqual(t.before, t.after) {
		return nil, refuse("naming or commenting on this object is not supported")
	}
	return t, err
}

// trial returns objects that the caller may keep. What was not watched stands for itself, under a number that no other has.
func (o *outcome) trial(sel *selection) (t *trial, err error) {
	t = &trial{outcome: o, loaded: sel.Catalog, missing: map[*schema.Column]string{}}
	if t.before, err = catalogOf(o.was); err != nil {
		return nil, err
	}
	if t.after, err = catalogOf(o.now); err != nil {
		return nil, err
	}
	for _, table := range t.after.Tables {
		for i, c := range table.Columns {
			if value, ok := o.values[place{table.OID, c.Field}]; ok {
				t.missing[&table.Columns[i]] = value
			}
		}
	}
	described := map[string]bool{}
	for _, was := range objectsOf(t.before) {
		described[signature(was)] = true
	}
	for i, original := range objectsOf(sel.Catalog) {
		if sel.presence[original] != watched && !described[signature(original)] {
			copied := renumbered(original, publicOID+1+uint32(i))
			add(t.before, copied)
			add(t.after, copied)
		}
	}
	return t, nil
}

func renumbered(o object, oid uint32) object {
	copied := reflect.New(reflect.TypeOf(o).Elem())
	copied.Elem().Set(reflect.ValueOf(o).Elem())
	o = copied.Interface().(object)
	o.Head().OID, o.Head().Origin = oid, nil
	if table, ok := o.(*schema.Table); ok {
		table.Partitions = slices.Clone(table.Partitions)
		for i := range table.Partitions {
			table.Partitions[i].OID = 0
		}
	}
	return o
}

// An attempt runs one statement in a scratch database.
type attempt struct {
	*outcome
	*holding
	Request
	s   *statement
	sel *selection
}

// namesStorage matches every statement that can choose how something is stored.
var namesStorage = lazy.Compile(`(?i)\b(storage|compression|tablespace|using|unlogged|like|partition)\b`)

func (a *attempt) run(ctx context.Context) (_ *trial, err error) {
	if a.was, err = a.describeWatched(ctx, a.sel, a.s.solitary); err != nil {
		return nil, err
	}
	if err := a.adopt(ctx, a.Path, a.Settings); err != nil {
		return nil, err
	}
	if err := makeTemporary(ctx, a.conn, a.s.temporary); err != nil {
		return nil, err
	}
	search := a.s.labels || namesStorage.MatchString(a.s.sql)
	before, err := a.undescribedNow(ctx, search)
	if err != nil {
		return nil, err
	}
	ordinary, err := a.execute(ctx)
	if err != nil {
		return nil, err
	}
	if a.sel.hasCode() { // which may have changed how the server prints
		a.settings = map[string]string{}
		if err := a.adopt(ctx, a.Path, a.Settings); err != nil {
			return nil, err
		}
	}
	var after undescribed
	if a.now, after, err = a.describeSince(ctx, a.watchedOIDs(), before, search); err != nil {
		return nil, err
	}
	if ordinary {
		if err := a.judge(ctx, before, after); err != nil {
			return nil, err
		}
	}
	if err := a.findNamed(ctx); err != nil {
		return nil, err
	}
	t, err := a.trial(a.sel)
	if err != nil {
		return nil, err
	}
	a.note(t, a.sel, a.now)
	a.tainted = a.s.timely || slices.ContainsFunc(slices.Concat(a.sel.Functions, t.after.Functions), callable)
	return t, a.readValues(ctx, t)
}

// callable reports whether a statement can run a function's body with no rows, as it folds a constant.
func callable(f *schema.Function) bool { return f.Interpreted() && f.Result != "trigger" }

// hasCode reports whether the user's code can run in a scratch database that is given the selection.
func (sel *selection) hasCode() bool { return slices.ContainsFunc(sel.Functions, callable) }

// watchedOIDs includes those of partitions, which the statement may make tables.
func (a *attempt) watchedOIDs() []uint32 {
	oids := []uint32{}
	for _, d := range a.was {
		oids = append(oids, d.OID)
		var table struct{ Partitions []struct{ OID uint32 } }
		if a.s.reach == reachesSelection && json.Unmarshal(d.Text, &table) == nil {
			for _, p := range table.Partitions {
				oids = append(oids, p.OID)
			}
		}
	}
	return oids
}

// execute reports whether it has run the statement as any other, and not done what stands for it.
func (a *attempt) execute(ctx context.Context) (ordinary bool, err error) {
	s := a.s
	if s.grant != nil {
		if err := a.tryGrant(ctx, s.grant); err != nil || s.grant.tag != "" {
			a.tag = s.grant.tag
			return false, err
		}
	}
	if err := a.checkTrimmed(ctx); err != nil {
		return false, err
	}
	if s.maintains != nil {
		if skips, err := a.skipsMaintenance(ctx); err != nil || skips {
			return false, err
		}
	}
	if s.absent != nil {
		return false, a.dropAbsent(ctx)
	}
	if s.concurrent.Name != "" {
		if err := checkConcurrent(ctx, a.conn, a.Request, s); err != nil {
			return false, err
		}
	}
	if s.extension != nil { // dumps repeat the comment that it comes with
		a.tag = "COMMENT"
		same, err := a.conn.Exec(ctx, `SELECT FROM pg_catalog.pg_extension WHERE extname = $1 AND pg_catalog.obj_description(oid, 'pg_extension') = $2`,
			s.extension.Object.GetString_().GetSval(), s.extension.Comment)
		if err == nil && same.RowsAffected() == 0 {
			err = refuse("changing the comment on an extension is not supported")
		}
		return false, err
	}
	return true, a.exec(ctx)
}

// exec runs the user's statement, and notes its tag and notices.
func (a *attempt) exec(ctx context.Context) error {
	conn := a.conn.PgConn()
	conn.CustomData()[noticesKey] = &a.notices
	defer delete(conn.CustomData(), noticesKey)
	tag, err := conn.ExecParams(ctx, a.s.sql, nil, nil, nil, nil).Close()
	a.tag = tag.String()
	return err
}

// judge refuses a statement that has done what no description would record.
func (a *attempt) judge(ctx context.Context, before, after undescribed) error {
	a.relabelled = before.Labels != after.Labels
	switch {
	case before.Temporary != after.Temporary:
		return refuse("making or changing a temporary object in this way is not supported")
	case before.Storage < after.Storage:
		return refuse("choosing a tablespace, an access method, a partition's storage or an unlogged partition is not supported")
	case a.s.createsExtension != "":
		return a.judgeExtension(ctx, after.Extensions != before.Extensions)
	case after.Extensions != before.Extensions && a.s.renames:
		return refuse("moving an extension is not supported")
	}
	return nil
}

// findNamed resolves the relations that the statement changes in a way that no description shows.
func (a *attempt) findNamed(ctx context.Context) error {
	find := func(name schema.Name, oid *uint32) error {
		return a.conn.QueryRow(ctx, `SELECT coalesce(pg_catalog.to_regclass($1)::pg_catalog.oid, 0)`, asWritten(name)).Scan(oid)
	}
	if len(a.s.using) > 0 {
		return find(a.s.table, &a.converted)
	} else if a.s.refreshed.Name != "" {
		return find(a.s.refreshed, &a.refreshed)
	} else if a.s.trims != nil && a.s.trims.roles != "" {
		return find(a.s.trims.table, &a.reassigned)
	}
	return nil
}

// constant matches a deparsed default whose value no later time or setting changes.
var constant = lazy.Compile(`^(true|false|[\d.]+|'([^']|'')*'::[\w ."]+(\([\d,]+\)[a-z ]*)?(\[\])?)$`)

// readValues reads what descriptions leave out.
func (a *attempt) readValues(ctx context.Context, t *trial) error {
	for _, table := range t.after.Tables {
		was := schema.Counterpart(t.before.Tables, table)
		for i, c := range table.Columns {
			// One of the user's functions would have read empty tables.
			if was == nil || was.ColumnByID(c.Field) != nil || c.Default == "" && len(a.s.redefaulted) == 0 ||
				slices.ContainsFunc(t.after.Functions, func(f *schema.Function) bool { return slices.Contains(mentions(c.Default), f.Name) }) {
				continue
			}
			var value *string
			if err := a.conn.QueryRow(ctx, `SELECT tine.missing($1, $2)`, table.OID, c.Field).Scan(&value); err != nil {
				return err
			}
			if value != nil {
				a.values[place{table.OID, c.Field}] = schema.Literal(*value)
				t.missing[&table.Columns[i]] = schema.Literal(*value)
			}
			a.passing = a.passing || !constant.MatchString(c.Default) || len(a.s.redefaulted) > 0
		}
	}
	if !a.s.restarts {
		return nil
	}
	return a.readRestarts(ctx, t.after.Sequences)
}

func (a *attempt) readRestarts(ctx context.Context, sequences []*schema.Sequence) error {
	for _, sequence := range sequences {
		var next int64
		var touched bool
		query := fmt.Sprintf(`SELECT last_value, pg_catalog.pg_relation_filenode(tableoid) OPERATOR(pg_catalog.<>) tableoid FROM %s`, sequence.SQL())
		if err := a.conn.QueryRow(ctx, query).Scan(&next, &touched); err != nil {
			return err
		}
		if touched {
			a.restarted[sequence.OID] = next
		}
	}
	return nil
}
