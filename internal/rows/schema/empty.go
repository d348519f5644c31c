package schema

import (
	"fmt"
	"strconv"
)

// EmptyGeneration names the schema of a new database, in a branch whose cut of main is of some era. No table records it.
func EmptyGeneration(era int64) string { return fmt.Sprintf("%016x", era) }

// Empty returns the catalog of an EmptyGeneration, or nil for any other, whose name is a digest or random.
func Empty(generation string) *Catalog {
	era, err := strconv.ParseUint(generation, 16, 24)
	if err != nil {
		return nil
	}
	return &Catalog{Generation: generation, Era: int64(era), Schemas: []*Namespace{{OID: 2200, Name: "public"}}, Subjects: []Subject{{Strangers: &Strangers{}}}}
}
