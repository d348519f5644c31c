package model

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func dataset(t *testing.T, size Size) *Dataset {
	d, err := New(size)
	require.NoError(t, err)
	return d
}

func TestCutAgreesWithReplayingEveryWrite(t *testing.T) {
	for _, size := range []Size{{1, 2500, 400, 200, 64}, {2, 20_000, 3000, 1000, 64}} {
		d, random := dataset(t, size), rand.New(rand.NewPCG(1, 2))
		cut, replayed := make(Cut, d.Tracks()), d.At(make(Cut, d.Tracks()))
		for round := range 20_000 {
			track := random.IntN(d.Tracks())
			cut[track]++
			step, phase := (cut[track]+2)/3, (cut[track]+2)%3
			for kind := range Kinds {
				switch {
				case track >= Writers:
					for slot := range Writes[kind] {
						replayed.Put(Record{kind, d.LaneKey(track, kind, slot), Rev(cut[track])})
					}
				case kind < File && phase == 0, step%BlobEvery == 0 && (kind == File && phase == 1 || kind == Object && phase == 2):
					replayed.Put(d.Step(track, kind, step))
				}
			}
			if round%997 != 0 {
				continue
			}
			computed := d.At(cut)
			for kind := range Kinds {
				for key := range d.Keys[kind] {
					if got, want := computed.Get(kind, key), replayed.Get(kind, key); got != want {
						t.Fatalf("at %v: %v, not %v", cut, got, want)
					}
				}
			}
		}
	}
}

func TestDataHasTheSizeAskedFor(t *testing.T) {
	d := dataset(t, Size{7, 100_000, 20_000, 10_000, 8000})
	var counts [Kinds]int
	var sizes []int
	for kind := range Kinds {
		for key := range d.Keys[kind] {
			if record := (Record{kind, key, 0}); record.Exists() {
				counts[kind]++
				sizes = append(sizes, d.Bytes(record))
			}
		}
	}
	slices.Sort(sizes)
	require.InEpsilon(t, 100_000, counts[Customer]+counts[Order]+counts[Item]+int(d.Products), 0.001)
	require.InEpsilon(t, 20_000, counts[File], 0.002)
	require.InEpsilon(t, 10_000, counts[Object], 0.003)
	require.InEpsilon(t, 8000, sizes[len(sizes)/2], 0.02)

	record := Record{File, 5, 0}
	require.Len(t, d.Contents(record), d.Bytes(record))
	require.NotEqual(t, d.Row(Record{Order, 5, 0}), dataset(t, Size{8, 100_000, 20_000, 10_000, 8000}).Row(Record{Order, 5, 0}))
}
