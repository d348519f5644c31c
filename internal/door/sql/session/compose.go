package session

// A read that only looks rows up is answered from the rows that the door holds. See answers.Walk.

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"strconv"

	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/rows/answers"
)

// walk returns the call's, if it has one and wants all its results in text.
func (c *call) walk() *answers.Walk {
	w := c.plan.Read.Walk
	if w == nil || c.values.Count() != c.plan.Params || c.plan.Params+len(c.plan.Literals()) != w.Params || !c.values.WantsText(len(w.Results)) {
		return nil
	}
	return w
}

func (c *call) asking() answers.Asking {
	told := cmp.Or(c.statement.origin, unnamed)
	return answers.Asking{Types: told.Types, Columns: told.Columns, Described: c.describe}
}

// learn takes PostgreSQL's own answer to a call.
func (c *call) learn(answer []byte) {
	w := c.walk()
	if w == nil {
		return
	}
	if _, known := w.Heading(c.asking()); known {
		return
	}
	heading := 0
	if answer[0] == 'T' {
		heading = 1 + int(binary.BigEndian.Uint32(answer[1:]))
	}
	w.Learn(c.asking(), answer[:heading])
}

// compose may answer a call for which mayRecall holds.
func (s *Session) compose(c *call) (outcome answers.Composition) {
	p, w := &s.pipe, c.walk()
	if w == nil {
		return outcome
	}
	heading, known := w.Heading(c.asking())
	if !known {
		return outcome
	}
	start := p.client.Position()
	p.acknowledge(c)
	p.client.Raw(heading)
	outcome = p.known.Compose(c.plan.Read, c, s.state.style(), p.client.Conn)
	if outcome.Fetches > 0 {
		metric.SQLFetched.Add(float64(outcome.Fetches))
	}
	if !outcome.Done {
		p.client.Retract(start)
		return outcome
	}
	metric.SQLComposed.Inc()
	var room [32]byte
	p.client.Put('C', append(strconv.AppendInt(append(room[:0], "SELECT "...), int64(outcome.Rows), 10), 0))
	return outcome
}

// style says how the session's values are printed. A setting such as DateStyle may be given in part, over the default.
func (s *state) style() answers.Style {
	if s.styled == s.settings {
		return s.printing
	}
	var pairs [][2]string
	for _, name := range answers.StyleSettings {
		usual := s.pipe.branch.Default(name)
		pairs = append(pairs, [2]string{name, usual})
		if own, set := s.settings.values[name]; set && own != usual {
			pairs = append(pairs, [2]string{name, own})
		}
	}
	text, _ := json.Marshal(pairs)
	s.styled, s.printing = s.settings, answers.Style(text)
	return s.printing
}
