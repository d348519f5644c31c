package model

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The columns of an order that reports use.
const placedColumn, statusColumn, totalColumn = 2, 3, 4

// Spending returns the number of a customer's orders and the sum of their totals.
func (b *Branch) Spending(customer Key) Row {
	orders, sum := b.OrdersOf(customer), uint64(0)
	for _, order := range orders {
		sum += digits(order[totalColumn])
	}
	return Row{number(uint64(len(orders))), dollars(sum)}
}

// Worth returns the number of an order's items and what they cost, which is empty if it has none.
func (b *Branch) Worth(order Key) Row {
	lines, sum := b.Invoice(order), uint64(0)
	if len(lines) == 0 {
		return Row{"0", ""}
	}
	for _, line := range lines {
		sum += digits(line[1]) * digits(line[3])
	}
	return Row{number(uint64(len(lines))), dollars(sum)}
}

// Latest returns up to limit of a customer's orders, the newest first, and by id within a day.
func (b *Branch) Latest(customer Key, limit int) []Row {
	orders := b.OrdersOf(customer)
	slices.SortStableFunc(orders, func(x, y Row) int { return cmp.Compare(y[placedColumn], x[placedColumn]) })
	return orders[:min(limit, len(orders))]
}

// ByStatus returns a customer's orders by status, and then by id. Statuses are lower-case words, which sort alike in every collation.
func (b *Branch) ByStatus(customer Key) []Row {
	orders := b.OrdersOf(customer)
	slices.SortStableFunc(orders, func(x, y Row) int { return cmp.Compare(x[statusColumn], y[statusColumn]) })
	return orders
}

// digits reads a quantity, or an amount of money in cents.
func digits(text string) uint64 {
	n, _ := strconv.ParseUint(strings.Replace(text, ".", "", 1), 10, 64) // this package printed it
	return n
}

func dollars(cents uint64) string { return fmt.Sprintf("%d.%02d", cents/100, cents%100) }
