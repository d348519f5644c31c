package schema

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
)

// Branches use main's own types and collations, by name. When main renames, changes or drops one, it records where
// earlier cuts will find it from then on: see moves.sql in package rowstore. That changes no branch's schema, only
// how Tine must spell it, so a catalog keeps its Generation and gets a later Era.

// An Era is the moves of one of main's statements. They happen at once.
type Era struct {
	Number int64
	Moves  []Move
}

// A Move says where a type or collation has gone.
type Move struct {
	Kind     string // MovedType or MovedCollation
	From, To Name
	Lost     bool // no copy could be made, and its stored values are text
	// Definition makes a range type or collation as it was, under its first name.
	Definition string
}

// The kinds of Move.
const (
	MovedType      = "type"
	MovedCollation = "collation"
)

// Home returns the name that a type has in the database.
func (t *Type) Home() Name { return *cmp.Or(t.Real, &t.Name) }

// Inherited reports whether the type is main's, or a copy of that. It may then have labels that this description lacks.
func (t *Type) Inherited() bool { return t.Real == nil || !t.Real.Annexed() }

// Annexed reports whether the name is that of a real type or sequence which a branch has made.
func (n Name) Annexed() bool { return strings.HasPrefix(n.Schema, "tine_a_") }

// Respell returns the name in the database of a type or collation that a definition names.
func (c *Catalog) Respell(text string) string {
	name, rest := SplitName(text)
	i, move := slices.IndexFunc(c.Types, func(t *Type) bool { return t.Name == name }), c.Whereabouts(MovedType, name)
	if i >= 0 && c.Types[i].Real != nil {
		return c.Types[i].Real.SQL() + rest
	} else if i >= 0 && move != nil && !move.Lost { // a merge has brought this one, and it is an earlier namesake that moved
		move = nil
	}
	if move := cmp.Or(move, c.Whereabouts(MovedCollation, name)); move != nil {
		return move.To.SQL() + rest
	}
	return text
}

// Whereabouts returns the move of what went by a name at the catalog's cut of main, if that has no description or is lost.
func (c *Catalog) Whereabouts(kind string, name Name) *Move { return findMove(c.Moved, kind, name) }

func findMove(moves []Move, kind string, from Name) *Move {
	for i, move := range moves {
		if move.Kind == kind && move.From == from {
			return &moves[i]
		}
	}
	return nil
}

// In returns the catalog as it is spelled after some eras, which are in order. It shares what they leave alone.
func (c *Catalog) In(eras []Era) *Catalog {
	for _, era := range eras {
		if era.Number <= c.Era {
			continue
		}
		next := *c
		next.Era, next.Moved = era.Number, era.undescribed(c)
		next.Types, next.Tables, next.Views = mapped(c.Types, era.typ), mapped(c.Tables, era.table), mapped(c.Views, era.view)
		c = &next
	}
	return c
}

// WithFirstCollations returns the catalog with its columns' collations under their first names, as another database needs them.
func (c *Catalog) WithFirstCollations() *Catalog {
	var back Era
	for _, move := range c.Moved {
		if move.Kind == MovedCollation {
			back.Moves = append(back.Moves, Move{Kind: move.Kind, From: move.To, To: move.From})
		}
	}
	first := *c
	if back.Moves != nil {
		first.Tables, first.Views = mapped(c.Tables, back.table), mapped(c.Views, back.view)
	}
	return &first
}

func mapped[T any](list []T, change func(T) T) []T {
	list = slices.Clone(list)
	for i := range list {
		list[i] = change(list[i])
	}
	return list
}

// undescribed returns what a catalog's Moved becomes.
func (e Era) undescribed(c *Catalog) []Move {
	moved := mapped(c.Moved, func(earlier Move) Move {
		if move := findMove(e.Moves, earlier.Kind, earlier.To); move != nil {
			earlier.To, earlier.Lost = move.To, move.Lost
		}
		return earlier
	})
	for _, move := range e.Moves {
		i := slices.IndexFunc(c.Types, func(t *Type) bool { return move.Kind == MovedType && t.Home() == move.From })
		if i >= 0 {
			move.From = c.Types[i].Name
		} else if strings.HasPrefix(move.From.Schema, "tine_") { // no user has called it that
			continue
		}
		if (i < 0 || move.Lost) && c.Whereabouts(move.Kind, move.From) == nil {
			moved = append(moved, move)
		}
	}
	return moved
}

func (e Era) typ(t *Type) *Type {
	move := findMove(e.Moves, MovedType, t.Home())
	if move == nil || move.Lost {
		return t
	}
	moved := *t
	moved.Real = &move.To
	return &moved
}

// Renames returns the moves of the types that two catalogs of main's have under different names.
func Renames(before, after *Catalog) (e Era) {
	for _, was := range before.Types {
		if i := slices.IndexFunc(after.Types, func(t *Type) bool { return t.OID == was.OID }); i >= 0 && after.Types[i].Home() != was.Home() {
			e.Moves = append(e.Moves, Move{Kind: MovedType, From: was.Home(), To: after.Types[i].Home()})
		}
	}
	return e
}

// Readable returns a table spelled as after the era, if that is needed to read it. Only a column that is kept as text names its type.
func (e Era) Readable(t *Table) *Table {
	for i := range t.Columns {
		for c := &t.Columns[i]; c != nil; c = c.Was {
			if name, _ := SplitName(c.Stored); c.Extra && findMove(e.Moves, MovedType, name) != nil {
				return e.table(t)
			}
		}
	}
	return t
}

func (e Era) view(v *View) *View {
	if v.Rows == nil || e.table(v.Rows) == v.Rows {
		return v
	}
	moved := *v
	moved.Rows = e.table(v.Rows)
	return &moved
}

func (e Era) table(t *Table) *Table {
	moved, lost := *t, false
	moved.Columns = mapped(t.Columns, func(c Column) Column { return e.column(c, &lost) })
	if lost {
		moved.Refused = "a column whose type main has since dropped or moved, with its extension"
	} else if slices.EqualFunc(moved.Columns, t.Columns, sameSpelling) {
		return t
	}
	return &moved
}

func sameSpelling(a, b Column) bool {
	return a.Type == b.Type && a.Stored == b.Stored && a.Collation == b.Collation && (a.Was == nil || sameSpelling(*a.Was, *b.Was))
}

func (e Era) column(c Column, lost *bool) Column {
	if kind := e.respell(MovedType, c.Type, lost); kind != c.Type {
		c.Declared, c.Type = cmp.Or(c.Declared, c.Type), kind
	}
	c.Stored, c.Collation = e.respell(MovedType, c.Stored, lost), e.respell(MovedCollation, c.Collation, lost)
	if c.Was != nil {
		was := e.column(*c.Was, lost)
		c.Was = &was
	}
	return c
}

var leadingName = lazy.Compile(`^("(?:[^"]|"")+"|[^ ".]+)\.("(?:[^"]|"")+"|[^ ".,()\[]+)`)

// SplitName reads the qualified name with which a deparsed type or collation begins. It is zero for one of pg_catalog's.
func SplitName(text string) (name Name, rest string) {
	parts := leadingName.FindStringSubmatch(text)
	if parts == nil {
		return Name{}, text
	}
	return Name{Unquote(parts[1]), Unquote(parts[2])}, text[len(parts[0]):]
}

// Unquote is the reverse of Quote. It leaves a bare identifier as it is.
func Unquote(identifier string) string {
	if identifier[0] != '"' {
		return identifier
	}
	return strings.ReplaceAll(identifier[1:len(identifier)-1], `""`, `"`)
}

func (e Era) respell(kind, text string, lost *bool) string {
	name, rest := SplitName(text)
	move := findMove(e.Moves, kind, name)
	switch {
	case move == nil:
		return text
	case move.Lost:
		*lost = true
		return "text" + rest[strings.LastIndexByte(rest, ')')+1:]
	}
	return move.To.SQL() + rest
}
