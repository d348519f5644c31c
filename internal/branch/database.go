package branch

import "context"

// Database marks a hidden branch that stands for a database which its Owner has created with
// CREATE DATABASE, or inherited. Only its rows are used. It is never merged, and it ends with its Owner.
type Database struct {
	Owner ID     `cbor:"1,keyasint"` // a handle
	Name  string `cbor:"2,keyasint"`
	Empty bool   `cbor:"3,keyasint,omitempty"` // it inherits no schema; otherwise its parent is its template
}

// Databases keeps the databases that branches have created. Every call sees all that were acknowledged before it.
type Databases interface {
	// List returns them in order of creation.
	List(ctx context.Context, owner ID) ([]*View, error)
	// Create forks from, which is the owner or one of its databases. It returns ErrExists if the name is taken.
	Create(ctx context.Context, database Database, from *View) error
	Drop(ctx context.Context, id ID) error
}

// Owner returns the handle whose credentials open the view.
func (v *View) Owner() ID {
	if v.Database != nil {
		return v.Database.Owner
	}
	return v.Handle()
}
