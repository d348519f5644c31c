package syntax

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// The parser and the deparser recurse without looking at their stack.
// The deparser takes about 1 kB for each message of a tree, and a thread has 8 MB.
const (
	MaxDepth        = 2000 // of text, in operators
	BracketDepth    = 6    // what a bracket counts for: it may hold a whole query
	maxMessageDepth = 5000
)

// ErrTooDeep refuses a statement before it can exhaust a stack.
var ErrTooDeep = sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooComplex, "statement is nested too deeply"),
	fmt.Sprintf("In a branch, the limit is about %d operators or %d brackets.", MaxDepth, MaxDepth/BracketDepth))

// level is what has been read inside one pair of brackets, or one CASE.
type level struct {
	isCase  bool
	between bool // the next AND is part of a BETWEEN
	chain   int  // joins and the like, which nest across the items of a list
	item    int  // the operators of the current item
	inner   int  // the deepest brackets of the current item
	widest  int  // the deepest of the earlier items
}

type levels []level

func (l *levels) close() {
	last := (*l)[len(*l)-1]
	*l = (*l)[:len(*l)-1]
	outer := &(*l)[len(*l)-1]
	outer.inner = max(outer.inner, BracketDepth+last.chain+max(last.widest, last.item+last.inner))
}

var assigns = lazy.Compile(`(?is)\bset\b.*\bset\b`)

// checkSize refuses text that the parser should not be given.
func checkSize(sql string) {
	if len(sql) < MaxDepth && (strings.Count(strings.ToLower(sql), "set") < 2 || !assigns.MatchString(sql)) {
		return
	}
	scanned, err := pg.Scan(sql)
	if err != nil {
		return // the parser stops at the same place, before it recurses
	}
	var tokens []pg.Token
	for _, token := range scanned.Tokens {
		switch {
		case token.Token == pg.Token_SQL_COMMENT, token.Token == pg.Token_C_COMMENT:
		case token.KeywordKind != pg.KeywordKind_NO_KEYWORD && len(tokens) > 0 && tokens[len(tokens)-1] == pg.Token_ASCII_46:
			tokens = append(tokens, pg.Token_IDENT) // after a dot, any keyword is a name
		default:
			tokens = append(tokens, token.Token)
		}
	}
	checkDepth(tokens)
	checkCopies(tokens)
}

// checkDepth refuses tokens whose tree might be deeper than MaxDepth. A tree grows
// deeper with each operator, join or bracket, and only wider with a list.
// A keyword that is used as a name must never make the estimate smaller.
func checkDepth(tokens []pg.Token) {
	open := levels{{}, {}}
	for _, kind := range tokens {
		l := &open[len(open)-1]
		if kind == pg.Token_AND && l.between {
			l.between = false
			continue
		}
		switch kind {
		case pg.Token_ASCII_40, pg.Token_ASCII_91, pg.Token_CASE:
			open = append(open, level{isCase: kind == pg.Token_CASE})
		case pg.Token_END_P:
			if l.isCase {
				open.close()
			}
		case pg.Token_ASCII_41, pg.Token_ASCII_93:
			for open[len(open)-1].isCase {
				open.close()
			}
			if len(open) > 2 {
				open.close()
			}
		case pg.Token_UNION, pg.Token_INTERSECT, pg.Token_EXCEPT, pg.Token_JOIN:
			l.chain++
		case pg.Token_BETWEEN:
			l.item, l.between = l.item+1, true
		case pg.Token_ASCII_44, pg.Token_ASCII_59, pg.Token_AND, pg.Token_OR, pg.Token_WHEN:
			l.widest, l.item, l.inner = max(l.widest, l.item+l.inner), 0, 0
		case pg.Token_IDENT, pg.Token_ICONST, pg.Token_SCONST:
		default:
			l.item++
		}
	}
	for len(open) > 1 {
		open.close()
	}
	if open[0].inner > MaxDepth {
		panic(ErrTooDeep)
	}
}
