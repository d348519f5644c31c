package plpgsql

import (
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Label lets a function's body go on using the function's name under another. PL/pgSQL has that name as the label
// of a block around the body, which holds some variables. So a body that uses it gets such a block, on the same lines.
func Label(body, function string, variables []string) string {
	p := &program{text: body, tokens: scan(body)}
	for p.at("#") { // an option comes before all else
		p.take(3)
	}
	var used []string
	aliases, exits := "", false
	for i := range p.tokens {
		if p.peek(i) == "exit" && p.isName(i+1, function) {
			exits = true
		}
		if p.peek(i+1) != "." || !p.isName(i, function) {
			continue
		}
		if variable := p.name(i+2, i+3)[0]; slices.Contains(variables, variable) && !slices.Contains(used, variable) {
			used, aliases = append(used, variable), aliases+fmt.Sprintf("%[1]s ALIAS FOR %[1]s; ", schema.Quote(variable))
		}
	}
	if aliases == "" && !exits {
		return body
	}
	last := p.tokens[len(p.tokens)-1]
	end := map[bool]string{true: " END", false: "; END"}[last.word == ";"]
	return fmt.Sprintf("%s<<%s>> DECLARE %sBEGIN %s%s", body[:p.tokens[0].start], schema.Quote(function), aliases, body[p.tokens[0].start:last.end], end)
}

func (p *program) isName(ahead int, name string) bool {
	word := p.peek(ahead)
	return word != "" && word[0] != '\'' && slices.Equal(p.name(ahead, ahead+1), []string{name})
}
