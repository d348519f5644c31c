package views

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/schema"
)

var timeType = regexp.MustCompile(`^(date|timestamp(\(\d\))? with(out)? time zone)$`)

// Appended reports whether main may have noted, for each cut, a value of the column that no row exceeds. See ends.sql in package rowstore.
func Appended(t *schema.Table, c *schema.Column) bool {
	if t.Private || len(t.Key) == 0 || c.Extra || c.Generated != "" || fault.Slow("ends") {
		return false
	}
	counts := slices.Contains([]string{"integer", "bigint", "uuid"}, c.Stored) && (c.Name == t.Key[0] || c.Sequence != nil)
	return (counts || timeType.MatchString(c.Stored)) && slices.ContainsFunc(t.Indexes, func(index schema.Index) bool {
		return index.Method == "btree" && index.Predicate == "" && index.Keys[0].Column == c.Name
	})
}

// ending is an Appended column, as the argument of a template.
type ending struct{ *schema.Column }

func (e ending) identity() string { return e.Field + " " + e.Stored }

// Greatest is the end of a cut that has none.
func (e ending) Greatest() string {
	greatest := map[string]string{"integer": "2147483647", "bigint": "9223372036854775807", "uuid": strings.Repeat("f", 32)}[e.Stored]
	return schema.Literal(cmp.Or(greatest, "infinity"))
}

// Ending returns Read.Appended for a template, or nil.
func (r Read) Ending() identified {
	if r.Appended == nil {
		return nil
	}
	return ending{r.Appended}
}
