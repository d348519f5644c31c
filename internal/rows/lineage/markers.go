package lineage

import (
	"fmt"
	"strings"

	"github.com/tinedb/tine/internal/branch"
)

// Markers are the cuts that say where a branch's sequences stand, nearest first and main's last. See rowstore's draws.sql.
type Markers []uint64

// MarkersOf returns a view's. Main has none, and a cut of a snapshot says nothing.
func MarkersOf(view *branch.View) (markers Markers) {
	for ancestor, cut := range view.Ancestors() {
		if !ancestor.ReadOnly {
			markers = append(markers, cut.Rows.Marker)
		}
	}
	return markers
}

// Main returns the marker of the cut of main.
func (m Markers) Main() uint64 { return m[len(m)-1] }

// String spells an array.
func (m Markers) String() string {
	return "{" + strings.Trim(strings.ReplaceAll(fmt.Sprint([]uint64(m)), " ", ","), "[]") + "}"
}
