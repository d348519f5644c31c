package syntax

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// The tree of SET (a, b, c) = source has a copy of the source for each column, and the source may have such a SET
// of its own. So a short text could fill the node's memory before the parser returned.
const maxCopies = 200_000 // of tokens

var errTooManyCopies = sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooComplex, "an assignment to several columns is too large for a branch"),
	"Assign the columns one by one.")

// checkCopies takes the kinds of a text's tokens.
func checkCopies(tokens []pg.Token) {
	type group struct {
		items     int
		assigning bool // after SET
		outer     int  // the copies of the whole group
		copies    int  // of the current item
	}
	open, total, lastItems := []group{{outer: 1, copies: 1}}, 0, 0
	for i, kind := range tokens {
		g := &open[len(open)-1]
		total += g.copies - 1
		if total > maxCopies {
			panic(errTooManyCopies)
		}
		previous := tokens[max(i-1, 0)]
		switch {
		case kind == pg.Token_ASCII_40, kind == pg.Token_ASCII_91:
			open = append(open, group{items: 1, outer: g.copies, copies: g.copies})
		case (kind == pg.Token_ASCII_41 || kind == pg.Token_ASCII_93) && len(open) > 1:
			open, lastItems = open[:len(open)-1], g.items
		case kind == pg.Token_SET:
			g.assigning = true
		case kind == pg.Token_ASCII_61 && previous == pg.Token_ASCII_41 && g.assigning:
			g.copies = max(g.copies, g.outer*lastItems)
		case kind == pg.Token_ASCII_44:
			g.items, g.copies = g.items+1, g.outer
		case kind == pg.Token_FROM && previous != pg.Token_DISTINCT, kind == pg.Token_WHERE, kind == pg.Token_RETURNING, kind == pg.Token_ASCII_59:
			g.assigning, g.copies = false, g.outer
		}
	}
}
