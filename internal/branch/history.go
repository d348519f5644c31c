package branch

// Instant is a branch as one of its own cuts shows it, with all that it inherits.
type Instant struct {
	View *View
	Cut  *Cut
}

// Cuts returns the instant's own cut, and then that of each ancestor.
func (i Instant) Cuts() []*Cut {
	cuts := []*Cut{i.Cut}
	for _, cut := range i.View.Ancestors() {
		cuts = append(cuts, cut)
	}
	return cuts
}

// Undo locates what one merge wrote in its target, and what that replaced.
type Undo struct {
	// Before was taken while the merge had locked all that it writes. It is exact for those keys,
	// and may be a different instant in each store for any other.
	Before *Cut    `cbor:"1,keyasint"`
	Rows   Written `cbor:"2,keyasint"`
	// Revealed stamps the merge's files and objects. It is zero if there are none.
	Revealed Version `cbor:"3,keyasint,omitempty"`
	// Stepped are earlier stamps, in order, which most of its objects have if they were very many. Other writes lie between them.
	Stepped []Version `cbor:"4,keyasint,omitempty"`
}

// Written identifies a merge's writes in the database.
type Written struct {
	Xid        uint64 `cbor:"1,keyasint,omitempty"` // zero if there are none
	Generation string `cbor:"2,keyasint,omitempty"` // of the schema that it left, if it changed that. On main, since 0.5.0, of its own part.
	// Ledgers counts its rows in each of main's tables without a key, by serial.
	// Reclaim cancels one of those against a later removal, and leaves no other trace.
	Ledgers map[uint32]int `cbor:"3,keyasint,omitempty"`
	// Sequences has the last value, if any, of each of main's that it dropped, by serial.
	Sequences map[uint32]*int64 `cbor:"4,keyasint,omitempty"`
	// Rights lists the objects of main's that it dropped, or whose rights it changed. Releases before 0.5.0 lack HasRights, and noted none.
	Rights    []Regrant `cbor:"5,keyasint,omitempty"`
	HasRights bool      `cbor:"6,keyasint,omitempty"`
	// Held says that its transaction waited for the verdict open, on the coordinator's connection, since the server prepares none.
	Held bool `cbor:"7,keyasint,omitempty"`
	// Echoed has each schema.Echo that it made or brought to main, whose schema cannot hold any: its merge, a space and its key.
	Echoed []string `cbor:"8,keyasint,omitempty"`
	// Defaults says that it changed main's default privileges, which no revert puts back.
	Defaults bool `cbor:"9,keyasint,omitempty"`
	// Narrow says that its revert needs the earlier values only of the rows that it wrote to main, and of all rows of the side tables in Whole.
	Narrow bool    `cbor:"10,keyasint,omitempty"`
	Whole  []int64 `cbor:"11,keyasint,omitempty"`
}

// Regrant is how a merge changed the rights to one object.
type Regrant struct {
	Holder Holder  `cbor:"1,keyasint"`
	Before Rights  `cbor:"2,keyasint"`
	After  *Rights `cbor:"3,keyasint,omitempty"` // nil if it dropped the object
	OID    uint32  `cbor:"4,keyasint,omitempty"` // if not, its OID then, by which a partition or schema is known through a rename
}

// Holder identifies an object by its serial, or a partition or schema by its quoted name.
type Holder struct {
	Serial uint32 `cbor:"1,keyasint,omitempty"`
	Name   string `cbor:"2,keyasint,omitempty"`
}

// Rights are what an object has that no description holds. Privileges are spelled as PostgreSQL's aclitem.
type Rights struct {
	Owner   string              `cbor:"1,keyasint"`
	ACL     []string            `cbor:"2,keyasint,omitempty"`
	Columns map[string][]string `cbor:"3,keyasint,omitempty"` // by a table's ColumnID, or else by "=" and the name
	// The rest is kept only for a table or a schema that is dropped.
	Publications map[string]string  `cbor:"4,keyasint,omitempty"` // by name, the columns and rows that each takes
	Trimmings    []string           `cbor:"5,keyasint,omitempty"` // of a partition
	Defaults     []DefaultPrivilege `cbor:"6,keyasint,omitempty"` // of a schema
}

// A DefaultPrivilege is one that a role's new objects of some kind get. Grantee is empty for PUBLIC.
type DefaultPrivilege struct {
	Maker     string `cbor:"1,keyasint"`
	Kind      string `cbor:"2,keyasint"`
	Privilege string `cbor:"3,keyasint"`
	Grantee   string `cbor:"4,keyasint,omitempty"`
	Option    bool   `cbor:"5,keyasint,omitempty"`
}

// After returns Before with the merge's writes added. No marker holds its snapshot.
func (u *Undo) After() *Cut {
	return &Cut{Branch: u.Before.Branch, Rows: RowCut{Snapshot: u.Before.Rows.Snapshot.With(u.Rows.Xid)}, Index: max(u.Before.Index, u.Revealed)}
}
