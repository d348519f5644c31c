package pool

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"strconv"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
)

// maxPrepared bounds the statements that one backend keeps.
const maxPrepared = 256

// Statements is what the door has prepared on one backend. It sends nothing itself.
type Statements struct {
	Unnamed Key      // what the unnamed statement holds
	Evicted []string // statements that are yet to be closed on the server

	prefix string // of their names
	named  map[Key]*Prepared
	uses   uint64
}

// Key holds all that decides what PostgreSQL makes of a Parse, so clients of
// any branch can share the statement that it names.
type Key struct {
	SQL, Types string
	Settings   string
	Args       int                // the parameters that a description leaves out
	Private    *sqltext.Statement // set if nobody else may use it
}

// Prepared is a named statement on one backend.
type Prepared struct {
	Name        string
	Types       string // of the parameters, as the server resolved them
	Columns     uint64 // a hash of the result's names and types; zero until described
	Description []byte // the whole answer to Describe
	used        uint64
}

// SetParameters takes the body of a ParameterDescription.
func (p *Prepared) SetParameters(description []byte) { p.Types = string(description[2:]) }

// SetColumns takes the RowDescription or NoData that follows it.
func (p *Prepared) SetColumns(kind byte, description []byte) {
	h := fnv.New64a() // which other nodes agree with
	fields := wire.Fields{Rest: description}
	for range fields.Int16() {
		_, _ = h.Write(fields.String())
		fields.Bytes(6) // the table and column that it comes from
		_, _ = h.Write(fields.Bytes(12))
	}
	p.Columns = h.Sum64() | 1
	parameters := append(binary.BigEndian.AppendUint16(nil, uint16(len(p.Types)/4)), p.Types...)
	p.Description = wire.Append(wire.Append(nil, 't', parameters), kind, description)
}

// Matches reports whether p, which may be nil, takes and returns what another statement does.
func (p *Prepared) Matches(other *Prepared) bool {
	return p == other || p != nil && p.Columns != 0 && p.Columns == other.Columns && p.Types == other.Types
}

// Absent is a name that the door gives to no statement.
func (s *Statements) Absent() string { return s.prefix + "refused" }

// Find returns the statement for a key, or nil.
func (s *Statements) Find(key Key) *Prepared {
	p := s.named[key]
	if p != nil {
		s.uses++
		p.used = s.uses
	}
	return p
}

// Add names a new statement for a key. It evicts any earlier one, and another if it needs the room.
func (s *Statements) Add(key Key) *Prepared {
	s.Evict(key, s.named[key])
	if len(s.named) >= maxPrepared {
		s.Evict(s.leastUsed())
	}
	s.uses++
	p := &Prepared{Name: s.prefix + strconv.FormatUint(s.uses, 10), used: s.uses}
	s.named[key] = p
	return p
}

// Evict forgets p, if it is still the statement for its key.
func (s *Statements) Evict(key Key, p *Prepared) {
	if p != nil && s.named[key] == p {
		delete(s.named, key)
		s.Evicted = append(s.Evicted, p.Name)
	}
}

func (s *Statements) leastUsed() (oldestKey Key, oldest *Prepared) {
	for key, p := range s.named {
		if oldest == nil || p.used < oldest.used {
			oldestKey, oldest = key, p
		}
	}
	return oldestKey, oldest
}

// ForgetAll follows a DEALLOCATE ALL on the server.
func (s *Statements) ForgetAll() {
	clear(s.named)
	s.Evicted = nil
}

// AreAmong reports whether the server, which has these statements, has lost none of the door's.
func (s *Statements) AreAmong(names []string) bool {
	slices.Sort(names)
	for _, p := range s.named {
		if _, ok := slices.BinarySearch(names, p.Name); !ok {
			return false
		}
	}
	return true
}
