package plpgsql

import (
	"fmt"

	"github.com/tinedb/tine/internal/rows/schema"
)

func (p *program) declaration() {
	name, kind := p.name(0, 1)[0], p.peek(1)+map[string]string{"[": "[]"}[p.peek(2)]
	p.prints = kind == "text" || kind == "varchar" || kind == "name"
	if p.prints {
		p.texts = append(p.texts, p.peek(0))
	}
	p.keep(1)
	p.keepIf("constant")
	switch {
	case p.at("alias"):
		p.Declare(name, "", p.name(2, p.find()))
		p.keep(p.find())
	case p.at("no", "scroll", "cursor"):
		p.Declare(name, "refcursor", nil)
		if p.at("cursor") && p.mayScroll() {
			p.write("SCROLL")
		}
		p.keepThrough("cursor")
		var arguments []string
		if p.at("(") {
			p.write(p.take(1))
			for more := true; more; more = p.keepIf(",") {
				argument := p.name(0, 1)[0]
				arguments = append(arguments, argument)
				p.keep(1)
				p.dataType(argumentOf(name, argument)[0], ",", ")")
			}
			p.keep(1)
		}
		p.keep(1)
		p.enter()
		for _, argument := range arguments {
			p.Declare(argument, "", argumentOf(name, argument))
		}
		p.Cursor(func() { p.rows() })
		p.leave()
		p.cursors[len(p.cursors)-1][name] = cursor{arguments, p.Guard()}
	default:
		p.dataType(name, "collate", "not", ":=", "=", "default")
		p.keep(p.find(":=", "=", "default"))
		p.keepIf(":=", "=", "default")
		if err := p.Assigns([]string{name}); err != nil && !p.at(";") {
			panic(err)
		}
		var condition string
		if !p.at(";") {
			condition = p.Converting([]string{name}, p.valueAt(0))
		}
		p.value([]string{name})
		if condition != "" { // it names the variable, so it has to follow
			p.write(fmt.Sprintf("; tine_converted%d pg_catalog.bool := %s", p.out.Len(), condition))
		}
	}
	p.keep(1)
}

// dataType translates a variable's type, which may be that of a table or of one of its columns.
func (p *program) dataType(variable string, ends ...string) {
	end, percent := p.find(ends...), p.find(append(ends, "%")...)
	if percent == end {
		kind := p.take(end)
		p.Declare(variable, kind, nil)
		p.write(p.Type(kind))
		return
	}
	name, suffix := p.name(0, percent), ""
	brackets := map[bool]string{true: "[]"}[end > percent+2]
	if p.peek(percent+1) == "type" {
		p.Declare(variable, brackets, name)
		name, suffix = name[:len(name)-1], "."+schema.Quote(name[len(name)-1])
	} else {
		p.Declare(variable, p.text[p.tokens[0].start:p.tokens[percent].start]+brackets, nil)
	}
	if row := p.RowType(name); row != "" {
		p.take(percent)
		p.write(row + suffix)
		end -= percent
	}
	p.keep(end)
}
