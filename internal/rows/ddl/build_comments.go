package ddl

import (
	"cmp"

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
func (b *builder) commentParts() {
	for _, o := range objectsOf(b.to) {
		for _, p := range partsOf(o) {
			was := b.kept[p.id()].comments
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
