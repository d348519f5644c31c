package model

import "math/bits"

// Main changes only along tracks. A track owns some keys of each kind, and keeps its
// progress in one row. The revision of each of those keys follows from that progress, so
// whoever reads the tracks in a fork knows all of it, whichever machines drive them.
//
// The first tracks are writers. The rest are lanes: a rollout that is to be merged takes a
// lane, and gives all its keys the next revision. Both own a quarter of the keys, hot ones included.
const (
	Writers   = 8
	mostLanes = 512

	classes, writerClass, laneClass = 4, 1, 3 // by rank

	// BlobEvery is how many of a writer's steps pass between those that also write a file and an object.
	BlobEvery = 10
)

// Writes is how many records of each kind one rollout writes, and so the size of a lane.
var Writes = [Kinds]int{Customer: 15, Order: 60, Item: 50, File: 100, Object: 50}

// Cut is one instant of main: a position for each track. A lane's is the number of its merges.
// A writer's is 3n-2 once step n has committed its rows, 3n-1 after its file, and 3n after its object.
type Cut []uint32

// Tracks returns the length of a Cut.
func (d *Dataset) Tracks() int { return Writers + d.Lanes }

// A writer's nth write of a kind goes to the next octave of its keys, and to the next key in that
// octave. That makes the keys Zipf, and the last write of each a matter of arithmetic.
func (d *Dataset) octaves(kind Kind) uint64 {
	return uint64(bits.Len32(uint32(d.Keys[kind])/classes/Writers+1) - 1)
}

// Step returns what a writer writes of one kind in a step. For files and objects, that is a multiple of BlobEvery.
func (d *Dataset) Step(writer int, kind Kind, step uint32) Record {
	n, octaves := uint64(step), d.octaves(kind)
	if kind >= File {
		n /= BlobEvery
	}
	size := uint64(1) << (n % octaves)
	own := size - 1 + n/octaves%size
	return Record{kind, d.Ranked(kind, (own*Writers+uint64(writer))*classes+writerClass), Rev(n)}
}

// LaneKey returns one of a lane's Writes[kind] keys.
func (d *Dataset) LaneKey(track int, kind Kind, slot int) Key {
	return d.Ranked(kind, uint64((slot*d.Lanes+track-Writers)*classes+laneClass))
}

func (d *Dataset) revision(cut Cut, kind Kind, key Key) Rev {
	rank := d.rank(kind, key)
	switch n := rank / classes; {
	case rank%classes == laneClass && n < uint64(d.Lanes*Writes[kind]):
		return Rev(cut[Writers+n%uint64(d.Lanes)])
	case rank%classes == writerClass:
		return d.lastWrite(kind, n/Writers, uint64(cut[n%Writers]))
	}
	return 0
}

func (d *Dataset) lastWrite(kind Kind, own, position uint64) Rev {
	writes := (position + 2) / 3
	switch kind {
	case File:
		writes = (position + 1) / 3 / BlobEvery
	case Object:
		writes = position / 3 / BlobEvery
	}
	octaves, octave := d.octaves(kind), uint64(bits.Len64(own+1)-1)
	first := octave + octaves*(own+1-1<<octave)
	if octave >= octaves || writes < first {
		return 0
	}
	return Rev(writes - (writes-first)%(octaves<<octave))
}
