package bind

import (
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A server has hidden copies of the functions of extensions that some branch has created. Only such a branch knows of them.

// A loan is one of those functions.
type loan struct {
	function *Function
	operator string // that calls it, if any
}

const lentPrefix = "tine_lent_" // see schema.Extension.Home

func isLent(f *Function) bool { return strings.HasPrefix(f.Schema, lentPrefix) }

// with returns the server as a branch sees it that has created some extensions. Those hide main's own, if it has them by now.
func (s *Server) with(extensions []schema.Extension) *Server {
	if len(extensions) == 0 {
		return s
	}
	seen := *s
	seen.functions, seen.operators = maps.Clone(s.functions), maps.Clone(s.operators)
	for _, e := range extensions {
		for _, l := range s.lent[e.Home()] {
			name := schema.Bare(l.function.Name.Name)
			seen.functions[name] = slices.DeleteFunc(slices.Clone(seen.functions[name]), func(f *Function) bool { return f.Extension == e.Name })
			seen.operators[l.operator] = slices.DeleteFunc(slices.Clone(seen.operators[l.operator]), func(c candidate) bool { return c.function.Extension == e.Name })
		}
		for _, l := range s.lent[e.Home()] {
			f := *l.function
			f.Name, f.Lent, f.Extension = schema.Name{Schema: e.Schema, Name: schema.Bare(f.Name.Name)}, f.Name, e.Name
			seen.functions[f.Name.Name] = append(seen.functions[f.Name.Name], &f)
			if l.operator != "" {
				seen.operators[l.operator] = append(seen.operators[l.operator], candidate{schema: e.Schema, function: &f, args: f.args, domains: make([]domain, len(f.args))})
			}
		}
	}
	return &seen
}
