package plpgsql

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

type token struct {
	word       string // lower case, unless quoted
	start, end int
	line       int
}

func scan(body string) (tokens []token) {
	scanned, err := pg.Scan(body)
	if err != nil {
		panic(sqlstate.Errorf(sqlstate.Syntax, "%s", err))
	}
	line, last := 0, 0
	for _, k := range scanned.Tokens {
		if k.Token == pg.Token_SQL_COMMENT || k.Token == pg.Token_C_COMMENT {
			continue
		}
		if k.Token == pg.Token_UIDENT || k.Token == pg.Token_USCONST {
			panic(syntax.Unsupported("a Unicode escape in a function"))
		}
		line, last = line+strings.Count(body[last:k.Start], "\n"), int(k.Start)
		word := strings.ToLower(body[k.Start:k.End])
		CheckVariable(strings.TrimPrefix(word, `"`))
		tokens = append(tokens, token{word, int(k.Start), int(k.End), line})
	}
	return tokens
}

func (p *program) peek(ahead int) string {
	if ahead >= len(p.tokens) {
		return ""
	}
	return p.tokens[ahead].word
}

// name returns the parts of the name that some of the next tokens spell. There is at least one.
func (p *program) name(from, to int) (parts []string) {
	for _, k := range p.tokens[min(from, to, len(p.tokens)):min(to, len(p.tokens))] {
		if strings.HasPrefix(k.word, "$") {
			parts = append(parts, k.word)
		} else if k.word != "." {
			parts = append(parts, syntax.Identifiers(p.text[k.start:k.end])...)
		}
	}
	if parts == nil {
		return []string{""}
	}
	return parts
}

func (p *program) at(words ...string) bool { return slices.Contains(words, p.peek(0)) }

func (p *program) write(text string) {
	p.out.WriteString(text + " ")
	p.line += strings.Count(text, "\n")
}

// writeBefore writes statements that must come before the next one, and so before any label that it has.
func (p *program) writeBefore(text string) {
	if p.label == "" {
		p.write(text)
		return
	}
	written := p.out.String()
	p.out.Reset()
	p.out.WriteString(written[:p.labelAt])
	p.write(text)
	label := written[p.labelAt:]
	p.labelAt = p.out.Len()
	p.out.WriteString(label)
}

// find returns the position of the first of words outside brackets, or of the statement's end.
func (p *program) find(words ...string) int {
	depth := 0
	for i, k := range p.tokens {
		switch {
		case k.word == ";", depth == 0 && slices.Contains(words, k.word):
			return i
		case k.word == "(", k.word == "[":
			depth++
		case k.word == ")", k.word == "]":
			depth--
		}
	}
	return len(p.tokens)
}

// between returns the text of some of the next tokens.
func (p *program) between(from, to int) string {
	to = min(to, len(p.tokens))
	if from >= to {
		return ""
	}
	return p.text[p.tokens[from].start:p.tokens[to-1].end]
}

// take removes n tokens, and returns their text.
func (p *program) take(n int) string {
	n = min(n, len(p.tokens))
	text := p.between(0, n)
	p.tokens = p.tokens[n:]
	return text
}

func (p *program) keep(n int) {
	for _, k := range p.tokens[:min(n, len(p.tokens))] {
		if k.word == "(" || k.word == "select" || k.word == "[" {
			panic(sqlstate.Errorf(sqlstate.Syntax, `syntax error at or near "%s"`, k.word))
		}
	}
	p.write(p.take(n))
}

// keepIf keeps the next token if it is one of words.
func (p *program) keepIf(words ...string) bool {
	found := p.at(words...)
	if found {
		p.keep(1)
	}
	return found
}

func (p *program) keepThrough(words ...string) { p.keep(p.find(words...) + 1) }
