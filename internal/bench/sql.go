package bench

import (
	_ "embed"
	"strings"
)

//go:embed schema.sql
var schemaSQL string

// statements holds the workload's SQL, for one dataset's schema.
type statements struct {
	customer, order, item, byEmail, ordersOf, invoice, orders, totals, tracks string

	spending, worth, latest, byStatus string

	setCustomer, setOrder, setItem, addItem, putItem, dropItem, place, placeAgain, unplace, setTrack string
}

func inSchema(schema, sql string) string {
	return strings.NewReplacer("bench.", schema+".", " bench;", " "+schema+";", " bench ", " "+schema+" ").Replace(sql)
}

func statementsFor(schema string) statements {
	in := func(sql string) string { return inSchema(schema, sql) }
	return statements{
		customer: in(`SELECT * FROM bench.customers WHERE id = $1`),
		order:    in(`SELECT * FROM bench.orders WHERE id = $1`),
		item:     in(`SELECT * FROM bench.items WHERE order_id = $1 AND line = $2`),
		byEmail:  in(`SELECT * FROM bench.customers WHERE email = $1`),
		ordersOf: in(`SELECT * FROM bench.orders WHERE customer_id = $1 ORDER BY id`),
		invoice: in(`SELECT i.line, i.quantity, p.name, p.price, o.status, c.email
			FROM bench.orders o
			JOIN bench.customers c ON c.id = o.customer_id
			JOIN bench.items i ON i.order_id = o.id
			JOIN bench.products p ON p.id = i.product_id
			WHERE o.id = $1 ORDER BY i.line`),
		orders: in(`SELECT * FROM bench.orders WHERE id >= $1 AND id < 2000000000 ORDER BY id LIMIT 20`),
		totals: in(`SELECT count(*), sum(quantity) FROM bench.items`),
		tracks: in(`SELECT step FROM bench.tracks ORDER BY id`),

		spending: in(`SELECT count(*), sum(total) FROM bench.orders WHERE customer_id = $1`),
		worth:    in(`SELECT count(*), sum(i.quantity * p.price) FROM bench.items i JOIN bench.products p ON p.id = i.product_id WHERE i.order_id = $1`),
		latest:   in(`SELECT * FROM bench.orders WHERE customer_id = $1 ORDER BY placed DESC, id LIMIT 5`),
		byStatus: in(`SELECT * FROM bench.orders WHERE customer_id = $1 ORDER BY status, id`),

		setCustomer: in(`UPDATE bench.customers SET email = $2, balance = $3 WHERE id = $1`),
		setOrder:    in(`UPDATE bench.orders SET status = $2, total = $3, note = $4 WHERE id = $1`),
		setItem:     in(`UPDATE bench.items SET quantity = $3 WHERE order_id = $1 AND line = $2`),
		addItem:     in(`INSERT INTO bench.items VALUES ($1, $2, $3, $4)`),
		putItem:     in(`INSERT INTO bench.items VALUES ($1, $2, $3, $4) ON CONFLICT (order_id, line) DO UPDATE SET quantity = excluded.quantity`),
		dropItem:    in(`DELETE FROM bench.items WHERE order_id = $1 AND line = $2`),
		place:       in(`INSERT INTO bench.orders (customer_id, placed, status, total, note) VALUES ($1, $2, $3, $4, $5) RETURNING id`),
		placeAgain:  in(`INSERT INTO bench.orders VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT (id) DO NOTHING`),
		unplace:     in(`DELETE FROM bench.orders WHERE customer_id = $1 AND note = $2`),
		setTrack:    in(`UPDATE bench.tracks SET step = $2 WHERE id = $1`),
	}
}
