package blob

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
)

// IDs sort by age, so by its ID alone each new blob would go to the same directory, or range of keys, as all the others.
// A client of a file server changes one name at a time in a directory, and S3 limits the writes to a range.
// So a store is divided into lanes, and a blob's random bits choose one. See journal/lanes.md.

const lanePrefix = "lane-"

// Laned reports whether the blob lies in a lane.
func (id ID) Laned() bool { return strings.HasSuffix(string(id), inLane) || id.Young() }

// Lane returns the name of the blob's lane and a slash, in a store that has that many, or "" if it lies in none.
func (id ID) Lane(lanes int) string {
	if !id.Laned() {
		return ""
	}
	return LaneName(id.lane(lanes))
}

func (id ID) lane(lanes int) int {
	random, _ := strconv.ParseUint(string(id[randomEnd-2:randomEnd]), 16, 8)
	return int(random) % lanes
}

// LaneName returns the name of a lane, and a slash.
func LaneName(number int) string { return fmt.Sprintf(lanePrefix+"%02x/", number) }

// Interleave makes one ordered listing of several. It stops after an error.
func Interleave(listings []iter.Seq2[ID, error]) iter.Seq2[ID, error] {
	type head struct {
		id   ID
		next func() (ID, error, bool)
	}
	return func(yield func(ID, error) bool) {
		var heads []head // in order
		advance := func(next func() (ID, error, bool)) bool {
			id, err, more := next()
			if err != nil {
				yield("", err)
			} else if more {
				at, _ := slices.BinarySearchFunc(heads, id, func(h head, id ID) int { return strings.Compare(string(h.id), string(id)) })
				heads = slices.Insert(heads, at, head{id, next})
			}
			return err == nil
		}
		for _, listing := range listings {
			next, stop := iter.Pull2(listing)
			defer stop()
			if !advance(next) {
				return
			}
		}
		for len(heads) > 0 {
			first := heads[0]
			heads = slices.Delete(heads, 0, 1)
			if !yield(first.id, nil) || !advance(first.next) {
				return
			}
		}
	}
}
