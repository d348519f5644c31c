package sql

import (
	"fmt"
	"strings"
	"testing"
)

// copyOf is a COPY of the keys from first to last, with other values in some lines.
func copyOf(first, last int, lines map[int]string) string {
	var data strings.Builder
	for id := first; id <= last; id++ {
		rest, ok := lines[id-first+1]
		if !ok {
			rest = fmt.Sprintf("%d,%d,1,%0900d", min(id+1, last), id, id)
		}
		fmt.Fprintf(&data, "%d,%s\n", id, rest)
	}
	return "COPY parts FROM STDIN CSV /* data\n" + data.String() + "*/"
}

func TestBulkWritesReportTheirFirstFault(t *testing.T) {
	plainURL := prepare(t, `CREATE TABLE parts (id int PRIMARY KEY, next int REFERENCES parts, code int UNIQUE, stock int CHECK (stock >= 0), note text);
		INSERT INTO parts SELECT n, NULL, n, 1 FROM generate_series(1, 300) n`)
	fork := shared.Fork(t, "main")
	plain, tine := connect(t, plainURL), connect(t, fork.DatabaseURL())
	for _, faulty := range []string{
		"/* @context */" + copyOf(1001, 1300, map[int]string{100: ",,-1,"}),
		"/* @context */" + copyOf(1001, 1300, map[int]string{100: ",,-1,", 200: ",,many,"}),
		"/* @context */" + copyOf(1001, 1300, map[int]string{200: ",,many,"}),
		"/* @context */" + copyOf(1001, 1300, map[int]string{100: "0,,,"}),
		copyOf(1001, 1300, map[int]string{100: ",1099,,"}),
		`INSERT INTO parts SELECT n, NULL, n, 1100 - n, 1 / (1200 - n) FROM generate_series(1001, 1300) n`,
		`INSERT INTO parts SELECT n, NULL, least(n, 1100) FROM generate_series(1001, 1300) n RETURNING 1 / (1200 - id)`,
		`UPDATE parts SET stock = 100 - id + 0 / (200 - id)`,
		`DO 'BEGIN UPDATE parts SET stock = 100 - id + 0 / (200 - id); END'`,
	} {
		for _, extended := range []bool{false, true} {
			plain.extended, tine.extended = extended, extended
			for _, sql := range []string{
				faulty, "BEGIN", faulty, "COMMIT",
				"BEGIN", "INSERT INTO parts SELECT min(id) - 2 FROM parts", "SAVEPOINT s", faulty, "ROLLBACK TO s", "COMMIT",
			} {
				agree(t, plain, tine, sql)
			}
		}
	}
	// These make two sets, and are too long to be sent again.
	agree(t, plain, tine, copyOf(1001, 7000, map[int]string{5900: ",1100,,"}))
	agree(t, plain, tine, copyOf(1001, 7000, map[int]string{100: ",,,", 5900: ",,,"}))
	agreeOnEverything(t, plainURL, fork.DatabaseURL())
}
