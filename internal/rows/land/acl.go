package land

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A privilege is one letter of an aclitem, or the option to grant it.
type privilege struct {
	column           string // as Rights.Columns has it
	letter           rune
	option           bool
	grantee, grantor string // theOwner, a role's name, or empty for PUBLIC
}

// theOwner stands for whoever owns the object. No role can have this name.
const theOwner = "\x00"

var (
	aclItem        = regexp.MustCompile(`(?s)^("(?:[^"]|"")*"|[^=]*)=([^/]*)/(.*)$`)
	privilegeNames = map[rune]string{
		'r': "SELECT", 'a': "INSERT", 'w': "UPDATE", 'd': "DELETE", 'D': "TRUNCATE", 'x': "REFERENCES", 't': "TRIGGER", 'm': "MAINTAIN",
		'X': "EXECUTE", 'U': "USAGE", 'C': "CREATE",
	}
)

func privilegesOf(r *branch.Rights) (privileges []privilege) {
	role := func(text string) string {
		if strings.HasPrefix(text, `"`) {
			text = schema.Unquote(text)
		}
		if text == r.Owner {
			return theOwner
		}
		return text
	}
	add := func(column string, items []string) {
		for _, item := range items {
			match := aclItem.FindStringSubmatch(item)
			p := privilege{column: column, grantee: role(match[1]), grantor: role(match[3])}
			for _, letter := range match[2] {
				p.option = letter == '*'
				if !p.option {
					p.letter = letter
				}
				privileges = append(privileges, p)
			}
		}
	}
	add("", r.ACL)
	for column, items := range r.Columns {
		add(column, items)
	}
	return privileges
}

func letterOf(name string) rune {
	for letter, other := range privilegeNames {
		if other == name {
			return letter
		}
	}
	return 0
}

// right leaves out its column.
func (p privilege) right() ddl.Right {
	return ddl.Right{Role: p.grantee, Privilege: privilegeNames[p.letter], Option: p.option}
}

func without[T comparable](all, some []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(p T) bool { return slices.Contains(some, p) })
}

// grantsFirst orders privileges so that each follows those that it may rest on.
func grantsFirst(a, b privilege) int {
	rank := func(p privilege) (rank int) {
		for _, later := range []bool{p.grantor != theOwner, !p.option} {
			rank = 2*rank + map[bool]int{true: 1}[later]
		}
		return rank
	}
	return cmp.Compare(rank(a), rank(b))
}

// spell returns the GRANT or REVOKE. on names the object, and column is quoted and in brackets if there is one.
func (p privilege) spell(grant bool, on, column, owner string) string {
	what, whom := privilegeNames[p.letter]+column+" ON "+on, "PUBLIC"
	if p.grantee != "" {
		whom = schema.Quote(strings.Replace(p.grantee, theOwner, owner, 1))
	}
	if grant {
		return "GRANT " + what + " TO " + whom + map[bool]string{true: " WITH GRANT OPTION"}[p.option]
	}
	return "REVOKE " + map[bool]string{true: "GRANT OPTION FOR "}[p.option] + what + " FROM " + whom
}
