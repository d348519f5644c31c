package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tinedb/tine/internal/bench/model"
)

// The fair rollout makes the standard one's calls as applications do. This file has its reads and its values' formats,
// and transaction.go its writes.

// mainClients is how many connections main's writers take turns on in a fair run.
const mainClients = 64

// fairMix is the standard mix, with a fifth of each read of rows given over to reads that add up or sort.
var fairMix = func() []card {
	cards := slices.Clone(standardMix)
	for i, c := range cards {
		if c.kind < model.File && !c.write {
			cards[i].count -= c.count / 5
		}
	}
	return append(cards,
		card{70, model.Customer, (*session).readSpending, false},
		card{30, model.Order, (*session).readWorth, false},
		card{50, model.Customer, (*session).readLatest, false},
		card{50, model.Customer, (*session).readByStatus, false},
	)
}()

func (s *session) readSpending(ctx context.Context, _ model.Kind, customer model.Key) error {
	return s.expect(ctx, "row aggregate", []model.Row{s.state.Spending(customer)}, s.sql.spending, model.ID(customer))
}

func (s *session) readWorth(ctx context.Context, _ model.Kind, order model.Key) error {
	return s.expect(ctx, "row aggregate", []model.Row{s.state.Worth(order)}, s.sql.worth, model.ID(order))
}

const latestRows = 5 // as in statements.latest

func (s *session) readLatest(ctx context.Context, _ model.Kind, customer model.Key) error {
	return s.expect(ctx, "rows sorted", s.state.Latest(customer, latestRows), s.sql.latest, model.ID(customer))
}

func (s *session) readByStatus(ctx context.Context, _ model.Kind, customer model.Key) error {
	return s.expect(ctx, "rows sorted", s.state.ByStatus(customer), s.sql.byStatus, model.ID(customer))
}

// typed turns the model's texts into the values that an application would hold, which the driver sends in binary.
// None of the dataset's text columns looks like a number or a date.
func typed(args []any) []any {
	values := slices.Clone(args)
	for i, arg := range args {
		text, ok := arg.(string)
		if !ok {
			continue
		}
		var decimal pgtype.Numeric
		if whole, err := strconv.ParseInt(text, 10, 64); err == nil {
			values[i] = whole
		} else if day, err := time.Parse(time.DateOnly, text); err == nil {
			values[i] = day
		} else if decimal.Scan(text) == nil {
			values[i] = decimal
		}
	}
	return values
}

// printed turns what the driver has decoded back into the model's texts.
func printed(values []any) model.Row {
	row := make(model.Row, len(values))
	for i, value := range values {
		switch v := value.(type) {
		case nil:
		case time.Time:
			row[i] = v.Format(time.DateOnly)
		case pgtype.Numeric:
			text, _ := v.Value() // it fails for no value that was decoded
			row[i] = fmt.Sprint(text)
		default:
			row[i] = fmt.Sprint(v)
		}
	}
	return row
}
