package sqltext

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"
)

// FuzzSplit checks that any text that PostgreSQL's parser accepts has as many statements here.
func FuzzSplit(f *testing.F) {
	for _, text := range []string{
		"", ";;", "SELECT 1; -- a;\nSELECT 2 /* ; /* ; */ ; */", `SELECT 'a'';', E'\';', "a;""", $x$ $$; $x$; END`,
		"SELECT a$b$; SELECT $1", "SELECT e'a'\n'\\';'", "SELECT begin atomic; SELECT 1",
		"CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; SELECT 2; END; SELECT 3",
		"CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2); SELECT 3",
	} {
		f.Add(text)
	}
	pieces := strings.Split(`SELECT 1|;|;| |'|''|"|E'|\|$$|$a$|$1|--|/*|*/|(|)|,|é|U&|a|NOTIFY |LISTEN |RELEASE |SET |DEALLOCATE |set_config(|CASE |END |`+
		"\n|\xff|CREATE FUNCTION f() BEGIN ATOMIC ", "|")
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := pieces[0]
		for range random.IntN(10) {
			text += pieces[random.IntN(len(pieces))]
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got := Split(nil, text, false)
		for _, s := range slices.Concat(got, Split(nil, text, true)) {
			require.Equal(t, s.Text, text[s.Offset:][:len(s.Text)])
			require.LessOrEqual(t, s.NameSpan[1], len(s.Text))
			require.NotContains(t, slices.Collect(Calls(s.Text)), "")
		}
		if tree, err := pg.Parse(text); err == nil && !strings.Contains(text, "\x00") {
			require.Len(t, got, len(tree.Stmts))
		}
	})
}

func TestCodeTellsASettingFromAnUpdate(t *testing.T) {
	for code, pins := range map[string]bool{
		"EXECUTE concat('UPDATE ', tab, ' SET ', name, ' = 1')":                          false,
		"EXECUTE format('UPDATE %I '\n'SET %I = 1', tab, name)":                          false,
		"EXECUTE format('SET ROLE %I', name)":                                            false,
		"EXECUTE format('UPDATE %I SET n = 1', tab); EXECUTE format('SET %s = 1', name)": true,
		"IF TG_OP = 'UPDATE' THEN q := format('SET %s = 1', name); EXECUTE q; END IF":    true,
		"IF kind = 'update all' THEN EXECUTE format('SET app.%I = 1', name); END IF":     true,
	} {
		effect, _ := Code(code)
		require.Equal(t, pins, effect&Pins != 0, code)
	}
}

func TestSpellingsOfSessionState(t *testing.T) {
	for text, holds := range map[string]bool{
		`SELECT 1 INTO "pg_temp".t`:                     true,
		`SELECT 1 INTO pg_temp_3.t`:                     true,
		`SELECT (7::bigint).pg_advisory_lock`:           true,
		`SELECT (ARRAY[7])[1]."pg_try_advisory_lock"`:   true,
		`SELECT (t).pg_advisory, t.temp, 'x' FROM jobs`: false,
	} {
		require.Equal(t, holds, Split(nil, text, false)[0].Has(Holds), text)
	}
}
