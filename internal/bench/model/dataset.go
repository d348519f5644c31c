// Package model says what every read of the benchmark must return. It imports nothing of Tine.
//
// Each kind of record has a dense range of keys, and a record's whole value is a
// function of the seed, its key and a revision. The state of a branch is therefore
// just a revision for each key, and no value is ever stored.
package model

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
)

// Kind is a kind of record that gets written.
type Kind uint8

// The first three are rows.
const (
	Customer Kind = iota
	Order
	Item
	File
	Object
	Kinds
)

// Key numbers the records of one kind, from zero.
type Key uint32

// Rev picks one of a record's values. The generated data is revision zero.
type Rev uint32

// Record is one value of one key.
type Record struct {
	Kind Kind
	Key  Key
	Rev  Rev
}

// Exists reports whether the record is present. Writing one that is not is a deletion.
func (r Record) Exists() bool { return r.Kind < Item || (uint32(r.Key)+uint32(r.Rev))%8 != 7 }

// Size is all that a Dataset is generated from.
type Size struct {
	Seed        int `json:"seed"`
	Rows        int `json:"rows"`
	Files       int `json:"files"`
	Objects     int `json:"objects"`
	MedianBytes int `json:"median_bytes"` // of a file or object
}

const (
	ordersPerCustomer = 8
	ordersPerProduct  = 64
	linesPerOrder     = 4
	rowsPerOrder      = 1 + 1.0/ordersPerCustomer + 1.0/ordersPerProduct + linesPerOrder*7.0/8

	// DirKeys is the number of keys in one directory, or under one prefix.
	DirKeys = 32
)

// Dataset is an order database, a source tree and a bucket.
type Dataset struct {
	Size
	Keys     [Kinds]Key
	Products Key
	Lanes    int

	// Rank r, counted from the hottest, is key r*stride mod Keys, and the reverse with inverse.
	stride, inverse [Kinds]uint64
	text            []byte
}

// New checks the size. It generates nothing yet.
func New(size Size) (*Dataset, error) {
	for _, limit := range []struct {
		name               string
		value, least, most int
	}{
		{"seed", size.Seed, 0, math.MaxInt32},
		{"number of rows", size.Rows, 2500, 4e9},
		{"number of files", size.Files, 400, 1e9},
		{"number of objects", size.Objects, 200, 1e9},
		{"median size", size.MedianBytes, 64, 1 << 20},
	} {
		if limit.value < limit.least || limit.value > limit.most {
			return nil, fmt.Errorf("the %s must be from %d to %d, not %d", limit.name, limit.least, limit.most, limit.value)
		}
	}
	customers := Key(math.Ceil(float64(size.Rows) / rowsPerOrder / ordersPerCustomer))
	orders := customers * ordersPerCustomer
	wholeDirs := func(n int) Key { return Key((n*8/7 + DirKeys - 1) / DirKeys * DirKeys) }
	d := &Dataset{
		Size:     size,
		Keys:     [Kinds]Key{customers, orders, orders * linesPerOrder, wholeDirs(size.Files), wholeDirs(size.Objects)},
		Products: orders / ordersPerProduct,
		Lanes:    mostLanes,
	}
	for kind, keys := range d.Keys {
		d.Lanes = min(d.Lanes, int(keys)/classes/Writes[kind])
		for stride := int64(float64(keys) / math.Phi); d.inverse[kind] == 0; stride++ {
			if inverse := new(big.Int).ModInverse(big.NewInt(stride), big.NewInt(int64(keys))); inverse != nil {
				d.stride[kind], d.inverse[kind] = uint64(stride), inverse.Uint64()
			}
		}
	}
	d.text = prose(size.Seed, 2*largest*size.MedianBytes)
	return d, nil
}

// Name is that of the schema, of the top directory and of the objects' prefix.
func (d *Dataset) Name() string { return fmt.Sprint("bench_", d.Seed) }

// Zipf draws a key. The chance of the nth hottest is close to 1/n of the hottest's.
func (d *Dataset) Zipf(kind Kind, random *rand.Rand) Key {
	return d.Ranked(kind, uint64(math.Pow(float64(d.Keys[kind]), random.Float64()))-1)
}

// Ranked returns the key of that rank, counted from the hottest at zero.
func (d *Dataset) Ranked(kind Kind, rank uint64) Key {
	return Key(rank * d.stride[kind] % uint64(d.Keys[kind]))
}

func (d *Dataset) rank(kind Kind, key Key) uint64 {
	return uint64(key) * d.inverse[kind] % uint64(d.Keys[kind])
}
