package plpgsql

import (
	"cmp"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

func (p *program) declaration() {
	kind := p.peek(1) + map[string]string{"[": "[]"}[p.peek(2)]
	p.Declare(cmp.Or(syntax.Identifiers(p.text[p.tokens[0].start:p.tokens[0].end])...), kind)
	p.prints = kind == "text" || kind == "varchar" || kind == "name"
	if p.prints {
		p.texts = append(p.texts, p.peek(0))
	}
	p.keep(1)
	p.keepIf("constant")
	switch {
	case p.at("alias"):
		p.keep(p.find())
	case p.at("no", "scroll", "cursor"):
		if p.at("cursor") && p.mayScroll() {
			p.write("SCROLL")
		}
		p.keepThrough("cursor")
		if p.at("(") {
			p.write(p.take(1))
			for more := true; more; more = p.keepIf(",") {
				p.keep(1)
				p.dataType(",", ")")
			}
			p.keep(1)
		}
		p.keep(1)
		p.rows()
	default:
		p.dataType("collate", "not", ":=", "=", "default")
		p.keep(p.find(":=", "=", "default"))
		p.keepIf(":=", "=", "default")
		p.expression()
	}
	p.keep(1)
}

// dataType translates a type, which may be that of a table or of one of its columns.
func (p *program) dataType(ends ...string) {
	end, percent := p.find(ends...), p.find(append(ends, "%")...)
	if percent == end {
		p.write(p.Type(p.take(end)))
		return
	}
	name, suffix := syntax.Identifiers(p.text[p.tokens[0].start:p.tokens[percent].start]), ""
	if p.peek(percent+1) == "type" && len(name) > 0 {
		name, suffix = name[:len(name)-1], "."+schema.Quote(name[len(name)-1])
	}
	if row := p.RowType(name); row != "" {
		p.take(percent)
		p.write(row + suffix)
		end -= percent
	}
	p.keep(end)
}
