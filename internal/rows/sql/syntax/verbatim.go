package syntax

import (
	"crypto/rand"
	"encoding/hex"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/fault"
)

// Most of a translation is queries that Tine has written itself. To parse one only to print it again costs more than all else.

// verbatimMark never leaves the process, so no client's text has it.
var verbatimMark = "tine_" + strings.ToLower(rand.Text())

// Verbatim returns a query that Deparse prints as sql, which must be Tine's own. It may stand only as a subquery in FROM, and no pass can see into it.
func Verbatim(sql string) *pg.Node {
	if fault.Slow("verbatim") {
		return Parse(sql)
	}
	return SelectNode(&pg.SelectStmt{TargetList: []*pg.Node{Target("", verbatim(sql+"\n"))}}) // it may end in a comment
}

// VerbatimCondition is Verbatim for a term of WHERE.
func VerbatimCondition(sql string) *pg.Node {
	if fault.Slow("verbatim") {
		return Expression(sql)
	}
	return verbatim("(" + sql + "\n)")
}

// verbatim returns a column, which no pass takes for a constant.
func verbatim(sql string) *pg.Node {
	return Column(verbatimMark + hex.EncodeToString([]byte(sql)) + "_")
}

// spellVerbatim takes what the deparser has printed.
func spellVerbatim(sql string) string {
	parts := strings.Split(sql, verbatimMark)
	for i := 1; i < len(parts); i++ {
		encoded, rest, _ := strings.Cut(parts[i], "_")
		parts[i-1], parts[i] = strings.TrimSuffix(parts[i-1], "SELECT "), string(Must(hex.DecodeString(encoded)))+rest
	}
	return strings.Join(parts, "")
}
