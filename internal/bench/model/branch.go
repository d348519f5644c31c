package model

import (
	"cmp"
	"maps"
	"slices"
)

// Branch is the state of one branch: a cut of main, and what has been written over it.
type Branch struct {
	*Dataset
	Cut Cut

	written map[Record]Rev // keyed at revision zero
	placed  []Row          // orders whose ids the database chose
}

// At returns the state of a new fork of main.
func (d *Dataset) At(cut Cut) *Branch {
	return &Branch{Dataset: d, Cut: cut, written: map[Record]Rev{}}
}

// Fork returns a copy.
func (b *Branch) Fork() *Branch {
	return &Branch{b.Dataset, b.Cut, maps.Clone(b.written), slices.Clone(b.placed)}
}

// Get returns a key's current record.
func (b *Branch) Get(kind Kind, key Key) Record {
	rev, ok := b.written[Record{kind, key, 0}]
	if !ok {
		rev = b.revision(b.Cut, kind, key)
	}
	return Record{kind, key, rev}
}

// Put notes an acknowledged write.
func (b *Branch) Put(r Record) { b.written[Record{r.Kind, r.Key, 0}] = r.Rev }

// Place notes an acknowledged new order.
func (b *Branch) Place(order Row) { b.placed = append(b.placed, order) }

// Placed returns the new orders.
func (b *Branch) Placed() []Row { return b.placed }

// OrdersOf returns a customer's orders, by id.
func (b *Branch) OrdersOf(customer Key) (orders []Row) {
	for order := customer; order < b.Keys[Order]; order += b.Keys[Customer] {
		orders = append(orders, b.Row(b.Get(Order, order)))
	}
	id := ID(customer)
	for _, order := range b.placed {
		if order[1] == id {
			orders = append(orders, order)
		}
	}
	slices.SortFunc(orders, func(x, y Row) int { return cmp.Or(len(x[0])-len(y[0]), cmp.Compare(x[0], y[0])) })
	return orders
}

// Orders returns up to limit generated orders, from a key on.
func (b *Branch) Orders(from Key, limit int) (orders []Row) {
	for order := from; order < b.Keys[Order] && len(orders) < limit; order++ {
		orders = append(orders, b.Row(b.Get(Order, order)))
	}
	return orders
}

// Invoice returns, for each item of an order: its line, its quantity, the
// product's name and price, the order's status and the customer's email.
func (b *Branch) Invoice(order Key) (lines []Row) {
	status, email := b.Row(b.Get(Order, order))[3], b.Row(b.Get(Customer, b.CustomerOf(order)))[2]
	for key := order * linesPerOrder; key < (order+1)*linesPerOrder; key++ {
		if record := b.Get(Item, key); record.Exists() {
			item, product := b.Row(record), b.Product(b.productOf(key))
			lines = append(lines, Row{item[1], item[3], product[1], product[2], status, email})
		}
	}
	return lines
}

// Totals returns the number of items and the sum of their quantities.
func (b *Branch) Totals() Row {
	var count, sum uint64
	for key := range b.Keys[Item] {
		if record := b.Get(Item, key); record.Exists() {
			count, sum = count+1, sum+b.quantity(record)
		}
	}
	return Row{number(count), number(sum)}
}

// Entry is one line of a listing.
type Entry struct {
	Name  string
	Bytes int64
}

// List returns the files or objects that share a key's directory, by name.
func (b *Branch) List(kind Kind, key Key) (entries []Entry) {
	first := key - key%DirKeys
	for key := first; key < first+DirKeys; key++ {
		if record := b.Get(kind, key); record.Exists() {
			entries = append(entries, Entry{base(kind, key), int64(b.Bytes(record))})
		}
	}
	return entries
}
