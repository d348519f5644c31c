package rewrite

import (
	"cmp"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/setting"
)

// limitSet holds a SET to what a branch may have, and reports whether that changed it.
func limitSet(s *pg.VariableSetStmt) (changed bool) {
	if s.Kind != pg.VariableSetKind_VAR_SET_VALUE {
		return false
	}
	// pg_dump gives it to set_config as a precaution, and that stays without effect.
	if strings.EqualFold(s.Name, "restrict_nonsystem_relation_kind") && strings.Contains(strings.ToLower(strings.Join(settingValues(s), ",")), "view") {
		panic(unsupported("keeping out views with %s", s.Name))
	}
	switch rule := must(setting.RuleOf(s.Name)); rule {
	case setting.Free:
		return false
	case setting.Held:
		s.Kind, s.Args = pg.VariableSetKind_VAR_SET_DEFAULT, nil
		return true
	default:
		constant := s.Args[0].GetAConst()
		asked := cmp.Or(constant.GetSval().GetSval(), constant.GetFval().GetFval(), fmt.Sprint(constant.GetIval().GetIval()))
		given := must(rule.Limit(s.Name, asked))
		if given != asked {
			s.Args[0] = pg.MakeAConstStrNode(given, -1)
		}
		return given != asked
	}
}
