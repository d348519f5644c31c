package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Row holds a row's columns as PostgreSQL prints them.
type Row []string

// House is the id of a customer whose orders nobody lists.
const House = 0

const (
	sigma   = 0.8 // of the logarithm of sizes
	largest = 32  // times the median
)

var (
	statuses = []string{"open", "paid", "packed", "shipped", "returned"}
	words    = strings.Fields("func return if else for range err nil order item total price case type struct value index count := == { } ( )")
)

func prose(seed, size int) []byte {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	var text []byte
	for len(text) < size {
		text = append(text, words[random.IntN(len(words))]...)
		text = strconv.AppendInt(text, random.Int64N(1000), 36)
		text = append(text, "       \n"[random.IntN(8)])
	}
	return text
}

// hash is SplitMix64's finaliser, applied to each part in turn.
func (d *Dataset) hash(r Record) (h uint64) {
	for _, part := range [...]uint64{uint64(d.Seed)<<8 | uint64(r.Kind), uint64(r.Key)<<32 | uint64(r.Rev)} {
		h = (h ^ part) + 0x9e3779b97f4a7c15
		h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>27) * 0x94d049bb133111eb
		h ^= h >> 31
	}
	return h
}

// ID returns the primary key of a customer, an order or a product.
func ID(key Key) string { return number(uint64(key) + 1) }

func number(n uint64) string { return strconv.FormatUint(n, 10) }

func money(h uint64) string { return number(h%900+1) + "." + number(h>>10%90+10) }

// Row returns the columns of a customer, an order or an item.
func (d *Dataset) Row(r Record) Row {
	h, fixed := d.hash(r), d.hash(Record{r.Kind, r.Key, 0})
	switch r.Kind {
	case Customer:
		return Row{ID(r.Key), "Customer " + strconv.FormatUint(fixed, 36), ID(r.Key) + "." + number(uint64(r.Rev)) + "@example.com", money(h)}
	case Order:
		placed := time.Unix(1.7e9+int64(fixed%1e8), 0).UTC().Format(time.DateOnly)
		note := "leave with " + strconv.FormatUint(h, 36) + " at the side door"
		return Row{ID(r.Key), ID(d.CustomerOf(r.Key)), placed, statuses[h>>32%uint64(len(statuses))], money(h), note}
	default:
		return Row{ID(r.Key / linesPerOrder), ID(r.Key % linesPerOrder), ID(d.productOf(r.Key)), number(d.quantity(r))}
	}
}

// Product returns the columns of a product, which never change.
func (d *Dataset) Product(key Key) Row {
	h := d.hash(Record{Kinds, key, 0})
	return Row{ID(key), "Product " + strconv.FormatUint(h, 36), money(h)}
}

// CustomerOf returns the customer who placed an order.
func (d *Dataset) CustomerOf(order Key) Key { return order % d.Keys[Customer] }

func (d *Dataset) productOf(item Key) Key { return Key(d.hash(Record{Item, item, 0})>>32) % d.Products }

func (d *Dataset) quantity(item Record) uint64 { return d.hash(item)%1000 + 1 }

// Dir returns the directory or prefix that holds a key, with no final slash.
func (d *Dataset) Dir(kind Kind, key Key) string {
	dir := key / DirKeys
	if kind == File {
		return fmt.Sprintf("%s/src/module%d/package%d", d.Name(), dir/DirKeys, dir%DirKeys)
	}
	return fmt.Sprintf("%s/invoices/%d", d.Name(), dir)
}

// Path returns the whole name of a file or object.
func (d *Dataset) Path(kind Kind, key Key) string { return d.Dir(kind, key) + "/" + base(kind, key) }

func base(kind Kind, key Key) string {
	digits := number(uint64(100 + key%DirKeys))[1:]
	if kind == File {
		return "file" + digits + ".go"
	}
	return "part" + digits + ".txt"
}

// Bytes returns the size of a file or object.
func (d *Dataset) Bytes(r Record) int {
	uniform := (float64(d.hash(r)>>40) + 0.5) / (1 << 24)
	normal := math.Sqrt2 * math.Erfinv(2*uniform-1)
	return max(64, int(float64(d.MedianBytes)*min(math.Exp(sigma*normal), largest)))
}

// Contents returns the bytes of a file or object. The first line tells any two apart.
func (d *Dataset) Contents(r Record) []byte {
	size := d.Bytes(r)
	contents := fmt.Appendf(make([]byte, 0, size), "// seed %d, key %d, revision %d\n", d.Seed, r.Key, r.Rev)
	start := int(d.hash(r) % uint64(largest*d.MedianBytes))
	return append(contents, d.text[start:start+size-len(contents)]...)
}
