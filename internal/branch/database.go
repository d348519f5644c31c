package branch

import (
	"context"
	"errors"
	"fmt"
)

// Database marks a hidden branch that stands for a database which its Owner has created with
// CREATE DATABASE, or inherited. Only its rows are used. It is never merged, and it ends with its Owner.
type Database struct {
	Owner ID     `cbor:"1,keyasint"` // a handle
	Name  string `cbor:"2,keyasint"`
	Empty bool   `cbor:"3,keyasint,omitempty"` // it inherits no schema; otherwise its parent is its template
	// Real is set if its contents are in a database of their own on its home. The hidden branch then has no rows.
	Real RealID `cbor:"4,keyasint,omitzero"`
	// Shared says that other branches may have the same real database, which therefore nobody opens.
	Shared bool `cbor:"5,keyasint,omitempty"`
}

// RealID names a real database on its server.
type RealID struct {
	By    int64  `cbor:"1,keyasint"` // the second of the manifest's clock after which it can no longer be recorded
	Nonce uint64 `cbor:"2,keyasint"`
}

// IsSet reports whether the id names one.
func (id RealID) IsSet() bool { return id != RealID{} }

// RealFormat spells the fields of a RealID, at the end of the database's name on its server.
const RealFormat = "%dx%x"

// Suffix returns the id in RealFormat.
func (id RealID) Suffix() string { return fmt.Sprintf(RealFormat, id.By, id.Nonce) }

// IsReal reports whether the view is that of a real database.
func (v *View) IsReal() bool { return v.Database != nil && v.Database.Real.IsSet() }

// ErrRealOnMain refuses real databases on main's server.
var ErrRealOnMain = ErrUnsupported.Withf("real databases are not allowed on main's server; add a row host, or give every node real_databases_on_main")

// ErrUndecided means that a database may have been made or dropped after all, or may yet be.
var ErrUndecided = errors.New("the change may still take effect")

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
