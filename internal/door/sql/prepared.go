package sqldoor

import (
	"encoding/binary"
	"hash/maphash"
	"strconv"
	"sync/atomic"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// maxPrepared bounds the statements that one backend keeps.
const maxPrepared = 256

// statement is what a client has prepared. It lives in the door, and is prepared
// on whichever backend comes to run it.
type statement struct {
	sqltext.Statement
	types  string    // the parameters' type OIDs, as they are on the wire
	alias  string    // the client's name for it
	parsed bool      // the client has been told so
	origin *prepared // what the client was told that it takes and returns
}

// statementKey holds all that decides what PostgreSQL makes of a Parse, so
// clients of any branch can share the statement that it names.
type statementKey struct {
	sql, types string
	settings   string
	args       int        // the parameters that a description leaves out
	private    *statement // set if nobody else may use it
}

// prepared is a named statement on one backend.
type prepared struct {
	name    string
	used    uint64
	types   string // of the parameters, as the server resolved them
	columns uint64 // a hash of the result's names and types; zero until described

	description []byte // the whole answer to Describe
}

var seed = maphash.MakeSeed()

func (p *prepared) setParameters(description []byte) { p.types = string(description[2:]) }

func (p *prepared) setColumns(kind byte, description []byte) {
	var h maphash.Hash
	h.SetSeed(seed)
	fields := wire.Fields{Rest: description}
	for range fields.Int16() {
		_, _ = h.Write(fields.String())
		fields.Bytes(6) // the table and column that it comes from
		_, _ = h.Write(fields.Bytes(12))
	}
	p.columns = h.Sum64() | 1
	parameters := append(binary.BigEndian.AppendUint16(nil, uint16(len(p.types)/4)), p.types...)
	p.description = wire.Append(wire.Append(nil, 't', parameters), kind, description)
}

// sightings remembers, roughly, which texts have been seen before. A text seen
// once probably holds literals, and should not push a useful plan out.
type sightings [1 << 14]atomic.Uint32

func (s *sightings) again(sql string) bool {
	hash := maphash.String(seed, sql)
	return s[hash%uint64(len(s))].Swap(uint32(hash>>32)) == uint32(hash>>32)
}

var unnamed = &prepared{}

func (s *session) keyOf(c *call) statementKey {
	return statementKey{sql: c.plan.SQL, types: c.statement.types, settings: s.settings.parsing, args: len(c.args)}
}

// serves reports whether p has the parameters and columns that the client knows a named statement by.
func (p *prepared) serves(st *statement) bool {
	return p == st.origin || p != nil && p.columns != 0 && p.columns == st.origin.columns && p.types == st.origin.types
}

// prepare returns a statement on the backend that can run c.
func (s *session) prepare(c *call) *prepared {
	if s.failed {
		return unnamed
	}
	st, b := c.statement, s.backend
	key := s.keyOf(c)
	if s.unsettled || s.pinned || st.Has(sqltext.ReadsClock) {
		key.private = st
	}
	// Only a branch's text names its schema generation. Main's tables can change
	// under the same text, and a client's Parse must then see the change.
	reusable := s.branch != nil && key.private == nil && s.status != aborted
	p := b.find(key)
	switch {
	case st.alias != "":
		p = s.prepareNamed(c, key, p, reusable)
	case reusable && p != nil:
	case reusable && s.door.sightings.again(key.sql):
		p = s.parseNamed(key, c)
	default:
		p = unnamed
		if key.private = st; b.unnamed != key {
			b.unnamed = key
			s.parse("", key, reply{call: c, undo: func() { b.unnamed = statementKey{} }})
		}
	}
	if c.parse != nil && !s.failed {
		s.expect(reply{instead: '1', then: func() { st.parsed = true }, undo: c.parse})
	}
	return p
}

// prepareNamed also makes sure that the statement still has the parameters and
// columns that the client knows, as PostgreSQL would.
func (s *session) prepareNamed(c *call, key statementKey, p *prepared, reusable bool) *prepared {
	st := c.statement
	if c.parse != nil {
		if p == nil || !reusable {
			p = s.parseNamed(key, c)
		}
		st.origin = p
		return p
	}
	if p.serves(st) {
		return p
	}
	p = s.parseNamed(key, c)
	switch s.drain(); {
	case s.failed:
	case p.types != st.origin.types && st.types != st.origin.types:
		st.types, key.types = st.origin.types, st.origin.types
		return s.prepareNamed(c, key, nil, reusable)
	case p.columns != st.origin.columns:
		s.fail(errResultChanged)
	}
	return p
}

func (b *backend) find(key statementKey) *prepared {
	p := b.prepared[key]
	if p != nil {
		b.uses++
		p.used = b.uses
	}
	return p
}

// parseNamed prepares key afresh, in place of any earlier statement for it.
func (s *session) parseNamed(key statementKey, c *call) *prepared {
	b := s.backend
	b.evict(key)
	if len(b.prepared) >= maxPrepared {
		b.evict(b.leastUsed())
	}
	for _, name := range b.evicted {
		b.Begin('C').Byte('S').String(name).End()
		s.expect(reply{to: 'C', hidden: true, undo: func() { b.evicted = append(b.evicted, name) }})
	}
	b.evicted = nil

	b.uses++
	p := &prepared{name: b.prefix + strconv.FormatUint(b.uses, 10), used: b.uses}
	b.prepared[key] = p
	forget := func() {
		if b.prepared[key] == p {
			b.evict(key)
		}
	}
	s.parse(p.name, key, reply{call: c, undo: forget})
	if c != nil {
		b.Begin('D').Byte('S').String(p.name).End()
		s.expect(reply{to: 'D', hidden: true, call: c, describe: p, undo: forget})
	}
	return p
}

func (s *session) parse(name string, key statementKey, r reply) {
	if c := r.call; c != nil && c.plan.Calls && s.status == open {
		s.own(rewrite.CatchUpSQL)
	}
	s.backend.Begin('P').String(name).String(key.sql).Int16(len(key.types) / 4).Bytes([]byte(key.types)).End()
	r.to, r.hidden = 'P', true
	s.expect(r)
}

func (b *backend) evict(key statementKey) {
	if p := b.prepared[key]; p != nil {
		delete(b.prepared, key)
		b.evicted = append(b.evicted, p.name)
	}
}

func (b *backend) leastUsed() statementKey {
	var oldest statementKey
	used := b.uses + 1
	for key, p := range b.prepared {
		if p.used < used {
			oldest, used = key, p.used
		}
	}
	return oldest
}
