package sqltext

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedactLeavesNoValueWhereverATextIsCut(t *testing.T) {
	for text, want := range map[string]string{
		"SELECT a1, \"B 2\"\n FROM t WHERE x = $1 AND y IN (77, 7.7e7, 0x7_7)": `SELECT a1, "B 2" FROM t WHERE x = $1 AND y IN (?, ?, ?)`,
		`/* zz /* zz */ zz */ ALTER ROLE r PASSWORD 'zz''zz' -- zz`:            `ALTER ROLE r PASSWORD ?`,
		`DO $a$ zz $$ zz $a$; SELECT E'zz\'zz', 'zz'`:                          `DO ?; SELECT ?, ?`,
		`SELECT 'zz\'zz zz', 'zz'`:                                             `SELECT ? …`,
	} {
		require.Equal(t, want, Redact(text))
		for cut := range text {
			require.NotRegexp(t, "[z7]", Redact(text[:cut]))
		}
	}
}
