package manifest

// Nodes count branches' usage in memory, each in its own books. The manifest says whose books are open, so that a sum knows
// whom it must hear from, and which books were lost. Handles are numbered in order of forking, so a loss is known
// by the first handle that it cannot have touched, and needs no clock. See journal/usage.md.

import (
	"maps"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// Shelf is what the manifest knows of all the books. One that has been read never changes.
type Shelf struct {
	Version  uint64           `cbor:"1,keyasint"` // rises with each change
	Since    branch.ID        `cbor:"2,keyasint"` // earlier handles were used before any books were noted here
	Books    map[string]Books `cbor:"3,keyasint"` // by node
	Departed Departure        `cbor:"4,keyasint"` // the loss by a removal that reaches furthest, and so covers all the others
}

// Books are one node's.
type Books struct {
	Run  uint64    `cbor:"1,keyasint"` // names the process that last opened them
	Open bool      `cbor:"2,keyasint"` // otherwise another node has taken over their counts
	Lost branch.ID `cbor:"3,keyasint"` // an earlier process may have died with counts of the handles below this
}

// Departure is the loss of a removed node's counts, of the handles below Before.
type Departure struct {
	Node   string    `cbor:"1,keyasint"`
	Before branch.ID `cbor:"2,keyasint"`
}

// BooksStep is what happens to a node's books.
type BooksStep uint8

// The steps.
const (
	OpenBooks   BooksStep = iota + 1 // before the node serves
	HandBooks                        // once another node has all their counts
	RemoveBooks                      // once the node has left the cluster
)

// MoveBooks is a step of one process's books. A step of an earlier process does nothing.
type MoveBooks struct {
	Step   BooksStep `cbor:"1,keyasint"`
	Node   string    `cbor:"2,keyasint"`
	Run    uint64    `cbor:"3,keyasint"`
	Before branch.ID `cbor:"4,keyasint,omitempty"` // with RemoveBooks, the next handle when the node was seen to be gone
}

// Shelf returns the present one.
func (s *State) Shelf() Shelf { return s.shelf }

func (s *State) moveBooks(w consensus.Writer, c *MoveBooks) {
	books, known := s.shelf.Books[c.Node]
	if current := known && books.Run == c.Run; current == (c.Step == OpenBooks) {
		return // it is a repeat, or comes too late
	}
	shelf := s.shelf
	shelf.Books = map[string]Books{}
	maps.Copy(shelf.Books, s.shelf.Books)
	switch c.Step {
	case OpenBooks:
		if shelf.Version == 0 {
			shelf.Since = s.NextBranch
		}
		if books.Open {
			books.Lost = s.NextBranch
		}
		shelf.Books[c.Node] = Books{Run: c.Run, Open: true, Lost: books.Lost}
	case HandBooks:
		books.Open = false
		shelf.Books[c.Node] = books
	case RemoveBooks:
		if books.Open {
			books.Lost = max(books.Lost, c.Before)
		}
		if books.Lost > shelf.Departed.Before {
			shelf.Departed = Departure{c.Node, books.Lost}
		}
		delete(shelf.Books, c.Node)
	}
	shelf.Version++
	s.shelf, s.Format = shelf, format
	put(w, key(shelfRecord), shelf)
}
