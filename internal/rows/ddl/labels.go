package ddl

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/schema"
)

// PostgreSQL lets no transaction use an enum label that it has added. To keep that rule, the real type that stands for
// a changed enum is made with the committed labels alone, and the user's own transaction adds the others to it.

// createEnum makes the real type of next, which follows original if that is not nil.
func (e *evolution) createEnum(ctx context.Context, next, original *schema.Type) error {
	committed, err := e.committedLabels(ctx, next, original)
	if err != nil {
		return err
	}
	for _, add := range NewLabels(&schema.Type{Object: schema.Object{Name: *next.Real}, Labels: committed}, next) {
		e.opening = append(e.opening, Step{SQL: add})
	}
	_, err = e.tx.Exec(ctx, "CREATE TYPE "+next.Real.SQL()+" AS ENUM ("+literals(committed)+")")
	return err
}

// committedLabels returns those of next that the user's transaction may use.
func (e *evolution) committedLabels(ctx context.Context, next, original *schema.Type) ([]string, error) {
	if original == nil {
		return next.Labels, nil
	}
	var visible []string
	var exempt bool
	if original.Real == nil {
		visible = original.Labels
	} else if err := e.tx.QueryRow(ctx, `SELECT ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = to_regtype($1)),
		current_setting('server_version_num')::int >= 170000`, original.Real.SQL()).Scan(&visible, &exempt); err != nil {
		return nil, err
	}
	if exempt && e.Committed != nil { // from version 17, the transaction that made a type may use all its labels
		committed, err := e.Committed()
		if err != nil || schema.Counterpart(committed.Types, original) == nil {
			return next.Labels, err
		}
	}
	var labels []string
	for i, label := range next.Labels {
		was := label
		if len(next.Labels) == len(original.Labels) { // one may have been renamed
			was = original.Labels[i]
		}
		if slices.Contains(visible, was) {
			labels = append(labels, label)
		}
	}
	return labels, nil
}

// checkLabelUse fails if a definition that the statement makes holds a label that its transaction has added.
func (e *evolution) checkLabelUse(ctx context.Context) error {
	for _, enum := range e.loaded.Types {
		if enum.Kind != "e" || enum.Real == nil || e.renames {
			continue
		}
		result, _ := e.tx.Query(ctx, `SELECT unnest($2::text[]) EXCEPT SELECT enumlabel FROM pg_enum WHERE enumtypid = to_regtype($1)`, enum.Real.SQL(), enum.Labels)
		added, err := pgx.CollectRows(result, pgx.RowTo[string])
		if err != nil {
			return err
		}
		for _, label := range added {
			if usesOf(e.after, enum, label) > usesOf(e.before, enum, label) {
				unsafe := failure("55P04", "unsafe use of new value %q of enum type %s", label, enum.Display())
				unsafe.Hint = "New enum values must be committed before they can be used."
				return unsafe
			}
		}
	}
	return nil
}

// usesOf counts the constants of one label in a catalog's definitions.
func usesOf(c *schema.Catalog, enum *schema.Type, label string) (count int) {
	for _, o := range objectsOf(c) {
		text := define(o)
		if f, ok := o.(*schema.Function); ok {
			text = withoutBody(f)
		}
		for _, rest := range strings.Split(text, "'"+strings.ReplaceAll(label, "'", "''")+"'::")[1:] {
			if name, _ := schema.SplitName(rest); name == enum.Name {
				count++
			}
		}
	}
	return count
}
