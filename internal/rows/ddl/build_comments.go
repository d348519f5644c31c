package ddl

import (
	"cmp"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

const publicOID = 2200

func (b *builder) comment(target, was, now string) {
	if was != now {
		b.after("COMMENT ON %s IS %s", target, schema.Literal(now))
	}
}

func (b *builder) commentColumns(was object, view *schema.View) {
	old, _ := was.(*schema.View)
	for _, column := range view.Columns {
		if createView(view) != "" {
			b.comment("COLUMN "+view.SQL()+"."+schema.Quote(column), cmp.Or(old, &schema.View{}).Comments[column], view.Comments[column])
		}
	}
}

// commentParts gives every part its comments. Those that are created have none so far.
func (b *builder) commentParts(created []part) {
	for _, o := range objectsOf(b.to) {
		old := partsOf(b.was[o.Head().Serial()])
		for _, p := range partsOf(o) {
			var was [2]string
			i := slices.IndexFunc(old, func(other part) bool { return other.id() == p.id() })
			if i >= 0 && !slices.ContainsFunc(created, func(c part) bool { return c.id() == p.id() }) {
				was = old[i].comments
			}
			for j, target := range p.commentTargets() {
				b.comment(target, was[j], p.comments[j])
			}
		}
	}
}

func (b *builder) commentSchema(namespace *schema.Namespace) {
	was := cmp.Or(findSchema(b.from, namespace.Name), &schema.Namespace{})
	if b.from.Schemas == nil && namespace.Name == "public" { // as a new database has it. Format 1 recorded no comment on that one.
		was.Comment = "standard public schema"
		if namespace.OID == publicOID && namespace.Comment == "" {
			return
		}
	}
	b.comment("SCHEMA "+schema.Quote(namespace.Name), was.Comment, namespace.Comment)
}
